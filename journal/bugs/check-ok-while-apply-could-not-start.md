# `check` was OK while `apply` failed at every start

**How it showed.** After a clean stop the cursor was damaged. `apply` exited 1 at every start, and `check` exited 0.

**Found by** an independent test of the clients.

**Cause.** It failed before it had spoken to the daemon, which still had it as stopped on purpose.

**Fix.** A failed start is reported, and the node then has that `apply` as dead. It passes over a path and topic that it has never known, or a typing mistake at a shell would make a node CRITICAL.

**Cost.** An `apply` that has never started on a node still does not show.

**Test.** `test_an_apply_that_cannot_start_again_is_dead` in `tests/cluster/test_apply_reports.py`.
