# One unheard controller made `apply` hold back the others' orders, until retention took them

**How it showed.** A rack was off that held a controller which had not yet sent a message. `apply` followed one topic of that controller and one of another. It handed over none of the other's orders, although its node had them.
When the rack returned, retention had passed the cursor, and `apply` exited with a gap.

**Found by** an independent tester.

**Cause.** The node could not tell whether the unheard controller keeps its topic as state. That also decides what is done with old messages of that topic in other streams, so `apply` held back those whole streams.

**Fix.** Another stream now goes on until it comes to a message of such a topic, or to a gap, which may hide one. It also still waits if the node cannot show that it is the cursor's stream.

**Cost.** None was measured.

**Test.** `test_a_controller_that_is_not_heard_holds_up_another_only_at_a_message_of_its_topic` in `tests/cluster/test_apply.py`.
