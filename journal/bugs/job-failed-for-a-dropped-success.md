# A job failed because the success of its prerequisite had been dropped

**How it showed.** An order succeeded, about 4,600 others followed on that node, and a job then named it in `--after`. The job failed with the code 69.

**Found by** a model that had not written the code. It had been listed as a limit.

**Cause.** A result takes 112 bytes of the store's 512 KiB, and nothing was left of one that was dropped.

**Fix.** The seq of each success that is dropped goes into a `SeqSet`, of which all programs together may have 64 KiB. A wait goes by that too, even once the log has trimmed the order. A run of consecutive seqs takes a few bytes however long it is, and a lone seq under three if it lies within 8,191 of the one before.

We did not keep the failures and presume the rest to have succeeded. That would be smaller, but an order also has no result if it was for other nodes, or if a cursor began after it. The job would then run without its prerequisite.

**What is left.** No bounded store knows every seq of an endless stream. The lowest go after about 20,000 scattered successes, and such a job still fails and says why. So it does if the log has trimmed the order and another `apply` of its topic, with other keys, has dropped later results. `applied` still says *forgotten*.

**Cost.** The documented bound stays at 3.9 MiB, since it had counted a result as large in a snapshot as in memory. The snapshot has a new record, which release 0.4.0 passes over.

**Test.** `tests/results/seq_set_test.cc`, `ASuccessOutlastsItsResultAndNothingElseCountsAsOne`, and `test_a_success_counts_although_its_result_and_its_order_went_before_the_job_came` in `tests/cluster/test_waits_across_restarts.py`.
