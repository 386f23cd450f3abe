# A controller without its state acknowledged orders under a stamp that called their topic retired

**How it showed.** In a unit test. A former state topic was retired, and then given back as an ordered one while the controller lacked its table. It admitted messages of that topic.
By reading, `apply` passes over such messages, since every entry's stamp says that the topic is retired.

**Found by** an independent tester, by reading.

**Cause.** A controller that lacks its table repeats its last stamp, and held back only the topics that it keeps.

**Fix.** It also holds back a topic that this stamp calls retired.

**Cost.** That topic waits until the controller has its state.

**Test.** `Notary.WithoutItsStateItAdmitsNoTopicThatItsStampCallsRetired`.
