# A node whose log had filled its disk could not start again

**How it showed.** With a 24 MiB disk and the default retention, the daemon stopped, and every start failed, even with less retention.

**Found by** an independent tester.

**Cause.** A start deleted old segments only after it had written a new one.

**Fix.** [A start deletes first, and a small disk lowers the limit by itself](../full-disks-and-clocks.md). With the tester's scripts no daemon stops any more, whether one disk is small or all are.

**Cost.** Another program that fills the disk now costs history. A log with `retain_bytes = 0` still stops its node when the disk is full.

**Test.** `FullDiskTest` and `RetentionTest.ADiskSmallerThanTheLimitOnBytesBecomesTheLimit`.
