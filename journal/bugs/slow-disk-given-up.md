# A node on a slow disk was given up between two commits, and fell past retention

**How it showed.** A node's disk took 200 KB a second, three times the guaranteed rate, and its controller was offered 2 MB a second. After 50 s the node had lost messages for good.

**Found by** an independent tester.

**Cause.** A node decides up to 3 MiB ahead of its disk, and then nothing until that commit has ended, which took 15 s. The backstop gave a node up after 10 s without progress, and forgave what it had lost meanwhile.

**Fix.** For a node that answers, and that the controller has seen to advance, the backstop waits as long as a full backlog takes at the guaranteed rate. A rate below the default counts as the default.

**Cost.** A node that answers but stands still, as on a disk that hangs, can hold a controller that has used up its share to the guaranteed rate for 72 s, where it was 10 s. Stopping the node still ends that within 10 s.
A controller that starts in the middle of such a commit gives the node up until that commit has ended.

**Test.** `Pressure.NorOneWhoseDiskTakesFifteenSecondsForEachCommit` in `tests/rollcall/back_pressure_test.cc`.
