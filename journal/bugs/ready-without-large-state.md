# A reimaged node was ready while it lacked large state

**Found by** an independent test of large values and rollouts.

**How it showed.** It said `ready` 9 s before a value of 12 MB was on its disk.

**Cause.** A value that had been offered never counted against readiness, and catching up replays old offers. The roll call did not know of values at all.

**Fix.** A lacking value is excused only for as long as the node would have been ready without its message: 2 s from when it was last known to be fresh. Its report to the roll call says the same.

**Cost.** A node that takes values more slowly than the quorum says `catching-up` meanwhile.

**Test.** `test_a_reimaged_node_is_not_ready_until_it_has_the_large_state` in tests/cluster/test_value_evidence.py.
