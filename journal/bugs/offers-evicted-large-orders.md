# State, retries and refused publishes evicted large orders that were within their limit

**Found by** an independent test of the log and its disks.

**How it showed.** Under a `retain_value_bytes` of 8 MB, one state value of 8 MB made all nodes drop another controller's three settled orders of 1 MB.
The retry of an order of 5 MB evicted that order on its controller. A retry with other bytes was refused, and evicted it on all 27 nodes.

**Cause.** The allocator made room among the orders for every upload and offer. Only the message shows whether a value is an order, or will be published at all.

**Fix.** The allocator evicts nothing for the limits. It only makes a new value wait while that would displace one under 20 s old. The store evicts in the step in which a value is both stored and named.
The newest order does not count against its own controller, or a controller's only large order would give way to itself.

**Cost.** The disk holds a value that is under way on top of the limit, as the manual has always allowed.

**Test.** `MakingRoom.StateEvictsNoOrderEvenWhenItIsReplaced` and `MakingRoom.APublishThatEndsWithoutAMessageEvictsNoOrder`.
