# Waiting large orders used up the descriptors of `apply`

**How it showed.** With `--jobs 900`, all slots taken and 130 large jobs waiting, state stalled until jobs ended.

**Found by** an independent test of the clients.

**Cause.** The queue held up to 256 files open beside one descriptor for each job, and the usual limit is 1,024.

**Fix.** `apply` raises its own limit, and not its programs'. If the hard limit forbids that, only 60 files wait.

**Cost.** Under such a limit the queue is full sooner, and later orders then wait in the log.

**Test.** `Backlog` in `tests/cluster/test_apply_jobs.py`.
