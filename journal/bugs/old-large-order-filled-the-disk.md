# An old large order filled the disk as the state grew

**Found by** an independent test of storage and catching up.

**How it showed.** On 128 MiB, with an order of 56 MiB and 63 of state, the daemon exited for want of room, and so did each start.

**Cause.** The half that values may take was tested only when a new value was allocated.

**Fix.** The allocator looks at the free room after each write of the state, and every 10 s. Past the half it evicts. If the log's margin is at stake it also deletes a value that is under 20 s old, and fetches that again once there is room.
A start still evicts nothing before the log is open, because until then it cannot tell which values are state. A disk that an earlier release has filled in this way needs room made by hand.

**Cost.** Another writer that fills the disk now costs old orders' values, as it costs the log's history.

**Test.** `Eviction.GivesRoomBackWhenOtherFilesHaveTakenTheOtherHalf`. tests/cluster/test_value_room.py has the start, which is still open, and is expected to fail.
