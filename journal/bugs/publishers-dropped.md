# Many publishers of large messages were disconnected instead of blocked

**How it showed.** With 64 or more publishers of 64 KB, over half of a small urgent client's publishes ended as unknown. With fewer, it waited behind all of them.

**Found by** an independent tester.

**Cause.** Every waiting publish was read into shared memory, and publishers took turns by messages.

**Fix.** [Waiting publishes stay in their sockets, and share the controller by bytes](../clients-of-a-busy-node.md). With the tester's script and 100 publishers, every publish was acknowledged, and
the small ones took 0.04 s. [Two cases that were left](waiting-publishes-fill-the-memory.md) were fixed later.

**Cost.** See that page.

**Test.** `Publishers` in `tests/cluster/test_crowds.py`.
