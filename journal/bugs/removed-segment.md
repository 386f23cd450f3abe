# A daemon exited when retention came to an old segment that had been removed

**How it showed.** An old segment was removed under a running daemon. Later the daemon exited 1, and blamed the disk. A removed spare did the same.

**Found by** an independent tester.

**Cause.** The chores failed on any file that they could not open.

**Fix.** A file that the directory no longer lists counts as deleted. The chores remember each file's size, so the log's size stays right.
The first version looked before each step, and an independent tester ended the daemon by removing a spare just after that look. Now it looks after a step has failed.

**Cost.** None.

**Test.** `RetentionTest.OldSegmentsAndSparesMayBeRemovedUnderARunningLog` and `AFileMayBeRemovedJustAsAChoreComesToIt`.
