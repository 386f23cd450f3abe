# Disks that ran low together deleted a new large order everywhere

**Found by** an independent test of the log and its disks. No release had this bug.

**How it showed.** On disks of 96 MiB, growing state deleted a confirmed order of 44 MiB on all 27 nodes within seconds. Another file that left 6 MiB free did the same to one of 100 KB. `check` then said "no room" with 80 MiB free.

**Cause.** When [the log's margin was at stake](old-large-order-filled-the-disk.md), a node deleted even a value under 20 s old, and counted on fetching it again.

**Fix.** Values give way to the log only when it has less than half of its margin to spare, and less than they take. If the next to go is under 20 s old, the state's files wait for it, and the log then slows the publishers as it does for any unsaved state.
`check` no longer blames the disk for a value that no neighbour has.

That first fix kept two exceptions: a start on a full disk, and a value that further messages had kept young for 40 s. Both lost the order if all nodes met them together. Now there is one rule: **no lack of room deletes a young value, and whoever needs its room waits.**

- A start deletes only old values. If that is too little it exits and asks for room, as 0.2.0 did.
- Youth is recorded beside the value, and ends only while the daemon runs and is not paused. By the file's time, the fifth failed start under systemd would have deleted an order that nobody could read meanwhile.
- While it waits, the log may take half of what was free. After 20 s it takes no entries, so no message can renew the value, and the wait ends. A node that has vouched for an offer of the same bytes keeps them for that message.

An independent test then restarted nodes during that wait. They wrote their state before they had measured the disk, filled it, and could not start again. The state now waits for the first measurement, and the disk is measured four times a second beside a young value.

The code that fetched a displaced value again, and gave it up after 10 s, is gone.

We weighed two other ways. A reserve file for the start would cost room on every node, and the writer that filled the disk could take it as soon as it is freed. Letting all but the sentinels delete the value would keep that second way to give one up, for a rare case.

**Cost.** On nearly full disks publishers may wait for 20 s, or for 40 s if the value is named again. A node that stops within 20 s of a large order, and whose disk is then filled, needs an operator unless it has older history to delete.

**Test.** `LowDisk` in tests/blobs/making_room_test.cc, `RetentionTest.ACapHoldsEntriesBackUntilItIsLifted`, tests/cluster/test_value_low_disk.py and tests/cluster/test_value_room.py.
