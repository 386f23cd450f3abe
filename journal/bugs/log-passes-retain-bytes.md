# A busy log passed `retain_bytes`

**How it showed.** Under pipelined state publishes, a log of 12 MiB reached 27.0 and 30.1.

**Found by** an independent check of a record of clients.

**Cause.** A trim waits until the state in its segments is saved. The writers were held back meanwhile only if the disk was nearly full.

**Fix.** They now wait whenever state holds up a trim, and the state is saved at once. The same load then reached 14.3 MiB, in one run.

**Cost.** Deliveries pause while the state is saved, if the whole log turns over within a few seconds.

**Still open.** A commit may have 3 MiB, and a segment takes three commits before the next can begin. So segments of less than 9 MiB overrun, which is any `retain_bytes` below 72 MiB. A backlog in proportion to the segment should close that, and has not been tried.

**Test.** `SmallDisk.UnsavedStateDoesNotTakeALogPastItsLimit`. `RetentionTest.KnownIssueOfCommitsThatAreLargerThanASegment` is expected to fail.
