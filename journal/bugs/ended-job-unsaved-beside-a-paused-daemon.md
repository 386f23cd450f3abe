# A job that had ended was launched again if the daemon was paused

**How it showed.** A job ended while its daemon was paused. `apply` was killed 2.5 s later, and its next start launched the job again.

**Found by** an independent test of the connectors.

**Cause.** `apply` has one thread, which finished no run while it waited 5 to 30 s for an answer.

**Fix.** Every wait for the daemon runs a chore each 20 ms (`WhileWaiting`). It finishes the orders that have ended, saves the cursor and sends the keep-alive. Any request may already throw and be followed by a save, so the cursor is consistent at each wait.

A second thread for the requests was not chosen, since `apply` forks a guard for each run.

**Cost.** One `poll` for each wait. At first [no order started during a wait](slow-state-held-up-orders.md).

**Test.** `test_a_job_that_ends_is_saved_while_a_request_is_unanswered` in `tests/cluster/test_apply_jobs.py`.
