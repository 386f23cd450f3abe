# A backlog of large orders stopped all jobs

**How it showed.** With 200 orders of 128 MiB waiting, no job began for 20 s, and `check` was CRITICAL.

**Found by** an independent test of the connectors.

**Cause.** `apply` had the node hash up to 256 values in one turn, with no start and no keep-alive between them.

**Fix.** A turn ends after one large order, and keep-alives go on [during each wait](ended-job-unsaved-beside-a-paused-daemon.md). In the same case the first job began after 0.3 s.

**Cost.** None.

**Test.** `Backlog` in `tests/cluster/test_apply_jobs.py`.
