# One flipped bit in old history made a node drop its links, and could stall the cluster

**How it showed.** A subscriber read a damaged entry on three of a controller's neighbours, and the whole cluster stalled for 4 to 10 s.

**Found by** an independent tester.

**Cause.** The only repair was to open the log again, which scanned all of it.

**Fix.** [Repair in place](../repair-in-place.md). With the tester's script and logs of 1,000 MiB, no link fell, and the slowest delivery took 44 ms.

**Cost.** The log's format changed. That page has the rest.

**Test.** `test_rot_is_repaired_under_a_subscriber_that_never_sees_it` in `tests/cluster/test_daemon.py`, and `RepairTest`.
