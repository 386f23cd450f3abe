# An old large order filled the disk as the state grew

**Found by** an independent test of storage and catching up.

**How it showed.** On 128 MiB, with an order of 56 MiB and 63 of state, the daemon exited for want of room, and so did each start.

**Cause.** The half that values may take was tested only when a new value was allocated.

**Fix.** The allocator looks at the free room after each write of the state, and every 10 s. Past the half it evicts. A value that is under 20 s old [makes the state wait](low-disks-deleted-a-new-large-order.md).
A start does the same once the log has been read, and before it is written, if the disk and what the log can trim come to less than half of that margin. By then the log and the files of the state have shown which values are state. If such a file cannot be read, nothing is deleted.

**Cost.** Another writer that fills the disk now costs old orders' values, as it costs the log's history.

**Test.** `Eviction.GivesRoomBackWhenOtherFilesHaveTakenTheOtherHalf`. tests/cluster/test_value_room.py has the start.
