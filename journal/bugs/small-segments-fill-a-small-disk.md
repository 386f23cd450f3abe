# A log with small segments filled a small disk while its node caught up

**How it showed.** With a 48 MiB disk and 2 MiB segments, a slow node stopped with "No space left on device". Its segments had grown to as much as 5.3 MiB.

**Found by** an independent tester's script, once [the backstop](backstop-ignores-small-disks.md) kept that node within retention.

**Cause.** The log left one segment's worth of the disk free. But a node that catches up commits 3 MiB at a time, a segment takes three commits before the next can begin, and
a trimmed one is deleted two commits later.

**Fix.** The log leaves at least 18 MiB free, or half of what the disk has beyond 4.5 MiB if that is less.

**Cost.** Up to that much history, on a disk that is too small for `retain_bytes`, with segments under 18 MiB. The default is 64 MiB.

**Test.** `RetentionTest.CommitsThatAreLargerThanASegmentDoNotFillASmallDisk`.
