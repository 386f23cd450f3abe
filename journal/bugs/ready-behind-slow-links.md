# A node behind slow or cut cables, or on a hung disk, said `ready` and gave old values

**How it showed.** Behind slow cables, `get` gave a policy that had been replaced 4 to 7 s before. After a silent cut it went on answering for 4 to 5 s. On a hung disk under light
traffic the node read as `ready`, with a lag of 0.

**Found by** a review and an independent tester.

**Cause.** News of the stream's end waits in the same queues as the copies, and only a link's timeout ended a claim. Lag was counted in entries that were decided, whether or not they were written.

**Fix.** Each claim carries the delay of its path, and the node times its oldest write: see [knowing that one is behind](../knowing-that-one-is-behind.md). In the tester's case of a silent
cut, the last old answer now came 1.7 s after the cut. No rule can make that zero, unless every `get` asks the controller.

**Cost.** One ping a second on each idle link, and one small write in 5 s on an idle disk.

**Test.** `tests/sim/staleness_test.cc` and `tests/cluster/test_hung_disk.py`.
