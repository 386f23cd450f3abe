# A controller beside one dead and one lying neighbour stayed `recovering`, named nobody, and refused `force-recovery`

**How it showed.** The liar named an entry that had been in flight at the crash, and withheld the one before it.

**Found by** an independent tester.

**Cause.** Recovery did not count that answer, but the test for "is there anything to force" did, and found a quorum.

**Fix.** A neighbour whose chain has not come after 5 s without progress counts as silent for that test too, and `status` names it. Counting it as silent at once
would have offered the command during every ordinary restart that fetches a tail.

**Cost.** None.

**Test.** `FalseTip.ThatIsWithheldBesideADeadNeighbourIsNamedAndCanBeOverruled` in `tests/sim/false_tip_test.cc`.
