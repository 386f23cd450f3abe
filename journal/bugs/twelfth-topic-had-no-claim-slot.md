# A twelfth topic that replaced another could not be taken over

**How it showed.** One change swapped one of a standby's 12 topics for a new one. `take-over` said that it had had 12 others.

**Found by** an independent test of standbys.

**Cause.** The new group took its claim slot before the dropped one had freed its own.

**Fix.** From level 2 on, the groups that end go first. At level 1 the slots must be those of 0.2.0, so drop the topic in one change there, and add the new one in the next.

**Cost.** None.

**Test.** `test_a_twelfth_topic_that_replaces_another_can_be_taken_over` in `tests/cluster/test_shared_topics.py`.
