# After a partition a node was ready without its large orders

**Found by** an independent test of the log and its disks.

**How it showed.** After one partition of 20 s under large orders, the node said `ready` while it was 40 s behind, and `check` advised `skip-gap`. The oldest value came last, and once it had been evicted by then.

**Cause.** A value that nobody supplies for 10 s has stalled. That excuses the node from all of its controller's values, so that a compromised one cannot keep every node unready.
The mark stayed until the value was tried again, and stalled values were tried last.

**Fix.** A value does not stall while more neighbours than may lie say that they have all of it. The oldest stalled value always has a transfer.
A controller's stalls are all forgotten when that many neighbours have a stalled value, when one arrives, or when the node hears a quorum after hearing none.

Two related faults went with it. On slow links a node could give up a revoked controller's value that its neighbours had. And a neighbour that offered a value which had once stalled was given only half a second.

**Cost.** Beside a value that nobody has, each loss of the quorum leaves the node `catching-up` for another 10 s.

**Test.** tests/blobs/stall_test.cc. The half second has no test.
