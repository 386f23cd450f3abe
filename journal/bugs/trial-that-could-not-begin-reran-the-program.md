# A trial that could not begin ran the program without end

**How it showed.** A node was a target of an open trial, but the key had changed or the copy was gone. `apply` then ran the program on the present value about 70 times a second until the lease ended. One record, which needs no approvals, was enough.

**Found by** a model that had not written the code, which attacked [the fix for rewritten records](rewritten-record-rolled-a-table-back.md). Release 0.4.0 has it too.

**Cause.** After a successful run, a key that still wants a trial gets another turn. Nothing recorded that the trial had proved impossible.

**Fix.** `Trials` declines such a trial, and answers the rollout's next probe with a failure.

**Cost.** None.

**Test.** `sim --trials` now bounds the repeats of one value. Without the fix, 14 of the first 60 seeds fail.
