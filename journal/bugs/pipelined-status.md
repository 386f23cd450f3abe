# A reader that pipelined `status` slowed a controller's publishes fifty-fold

**How it showed.** With 27 controllers, a reader on 20 connections took a publish from 2 ms to 110.

**Found by** an independent tester.

**Cause.** A turn took a number of requests, whatever they cost.

**Fix.** [Requests other than publishes get half a millisecond of each turn](../clients-of-a-busy-node.md). In the same case, with all 27 nodes on four cores, the median publish now takes 15.0 ms, and 6.7 ms without the reader.

**Cost.** Such a reader is served more slowly.

**Test.** `test_pipelined_statuses_do_not_lengthen_a_turn` in `tests/cluster/test_crowds.py` counts the answers of a daemon's last two turns. `bench/clients` measures the times.
