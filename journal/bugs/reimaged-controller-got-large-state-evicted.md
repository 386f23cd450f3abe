# A publish to a reimaged controller got an acknowledged large value deleted on every node

**Found by** an independent test of storage and catching up.

**How it showed.** Two keys filled `max_state_value_bytes`. The controller came back on an empty disk and acknowledged a third. After two large orders, none of 27 nodes had the value of one of the three.

**Cause.** The controller checked the limit before the upload, against the state that it knew by then, which was none. Each node took state past the limit for the work of a compromised controller, and evicted it like an order.

**Fix.** One function evicts, and it asserts that no key names the value. The controller checks its limit after the upload, once it has recovered and its table is whole.
A compromised controller is now stopped by refusing it more room, once its state is over twice the limit. The slack is for a node that has missed deletions, and for state that this bug has left.

**Cost.** A compromised controller can pin twice the limit, plus its earlier orders and what was under way, within the half of the disk that values may take. A controller that lacks the value of another key refuses large state after 30 s, until that key is fetched, replaced or deleted.

**Test.** `test_a_controller_that_has_lost_its_disk_keeps_to_the_limit_on_state` in tests/cluster/test_value_retention.py, and the first two of tests/blobs/eviction_test.cc.
