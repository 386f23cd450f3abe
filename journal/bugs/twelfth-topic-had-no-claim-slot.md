# A twelfth topic that replaced another could not be taken over

**How it showed.** One change swapped one of a standby's 12 topics for a new one. `take-over` said that it had had 12 others.

**Found by** an independent test of standbys.

**Cause.** The new group took its claim slot before the dropped one had freed its own.

**Fix.** From level 2 on, the groups that end go first.

A member that had got no usable slot stayed without one for good, even after a rise of the level or when another topic was dropped. From level 2 on it gets the first that is free. Claims in that slot from before that version are another topic's, and do not count.

At level 1 no fix was possible. Daemons of 0.2.0 work the slots out from the manifest too, and a node that read another slot would miss a claim, and serve a deposed owner's values. Since 0.4.0 a cluster at level 1 [takes no change but the rise](../dropping-level-1.md), which also mends a member that an older release left without a slot.

**Cost.** None.

**Test.** `test_a_twelfth_topic_that_replaces_another_can_be_taken_over` in `tests/cluster/test_shared_topics.py`, and `tests/adoption/claim_slots_test.cc` for the rise.
