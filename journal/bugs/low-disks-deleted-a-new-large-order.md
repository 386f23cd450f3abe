# Disks that ran low together deleted a new large order everywhere

**Found by** an independent test of the log and its disks. No release had this bug.

**How it showed.** On disks of 96 MiB, growing state deleted a confirmed order of 44 MiB on all 27 nodes within seconds. Another file that left 6 MiB free did the same to one of 100 KB. `check` then said "no room" with 80 MiB free.

**Cause.** When [the log's margin was at stake](old-large-order-filled-the-disk.md), a node deleted even a value under 20 s old, and counted on fetching it again.

**Fix.** Values give way to the log only when it has less than half of its margin to spare, and less than they take. If the next to go is under 20 s old, the state's files wait for it, and the log then slows the publishers as it does for any unsaved state.
A start deletes such a value only below an eighth of the margin. `check` no longer blames the disk for a value that no neighbour has.

**Cost.** On nearly full disks publishers may wait for 20 s, or for 40 s if the value is named again. The log runs closer to the end of its disk. In two runs with more state than fitted beside the order, none of 27 daemons stopped, and the order gave way.

**Still open.** A value under 20 s old is still deleted after those 40 s, and by a start on a full disk. The node fetches it again, but if all nodes do so it is lost. An independent test of the start found that readers then waited for ever, so such a value is given up when nobody has supplied it for 10 s while a quorum was heard.
To wait for longer would let one controller stop all state by naming a value again and again, and a daemon that cannot start has no readers to wait for.

**Test.** `LowDisk` in tests/blobs/making_room_test.cc, and tests/cluster/test_value_low_disk.py. `KnownIssue.AnOrderThatIsNamedAgainOutlastsLowDisks` is expected to fail.
