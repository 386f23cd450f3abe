# A new standby stopped an `apply` that followed only state

**How it showed.** While `apply` was away, a quiet controller became a standby of its topic, and the logs turned over. `apply` then exited 1 at every start, since nothing proved that controller's stream.

**Found by** an independent test of standbys.

**Cause.** Until the cursor has seen that a source keeps a topic, that source may have had orders on it. A gap in such old orders only draws a warning, but an unproven stream had a stricter rule of its own.

**Fix.** An unproven stream stops `apply` only where a gap would, or if it has unfinished orders there.

**Cost.** None.

**Test.** `tests/cluster/test_quiet_standby.py`.
