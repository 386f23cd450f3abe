# A log's files could be a sixteenth larger than `retain_bytes`

**How it showed.** In a test with a limit of 33,554,432 bytes, the files took 35,053,568. Where the limit follows the size of the disk, that is more
than the one segment that is left free.

**Found by** a review.

**Cause.** Retention counts what a segment has used. A file that was at most a sixteenth longer was left so, because it makes a better spare.

**Fix.** Every closed segment's file is cut to the length that it used.

**Cost.** The last commits of a recycled segment may have to extend its file, which is slower than overwriting. That was not measured.

**Test.** `RetentionTest.TheUnusedEndsOfSparesDoNotTakeTheFilesPastTheLimit`.
