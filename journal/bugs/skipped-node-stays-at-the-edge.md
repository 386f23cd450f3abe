# A node that had skipped went on losing new orders

**How it showed.** A node that took four times the declared rate was off until retention had passed it. After that one gap it lost about 74% of all new orders, for as long as the load was above its rate.

**Found by** an independent test of the core under overload.

**Cause.** A skip ends at the oldest entry that the neighbours have. The controller had trimmed that entry too, and so did not wait for the node. Where it did, it allowed the node its whole lag and more, which lay past retention.

**Fix.** A node that moves on just behind the edge of the controller's log is waited for again. While any node may lack more than five eighths of what that log has of the stream, half of what it takes goes to shorten its lag.

**Cost.** Until then the controller sends at half of that node's rate. A few such nodes, or liars, still cannot hold it below the declared rate.

**Test.** `ANodeThatHasSkippedIsWaitedForUntilItIsClearOfTheEdge` in `tests/rollcall/retention_edge_test.cc`.
