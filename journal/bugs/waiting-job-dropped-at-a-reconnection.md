# A pause of the daemon made `apply` drop a waiting job

**How it showed.** A job waited for a slot for longer than the log kept it. After a pause or restart of the daemon it never ran, and `apply` exited 1 for a gap.

**Found by** an independent test of the connectors.

**Cause.** `apply` emptied its queue at each reconnection, and counted on the log to fill it again.

**Fix.** The waiting orders are set aside. Where the log has a gap they are queued again, if the node has proved that its stream is the cursor's. Orders that name nodes of an earlier epoch are not.

**Cost.** The orders stay in memory during the outage. One that the log has trimmed is still a gap after a restart of `apply` itself.

**Test.** `test_a_waiting_job_outlasts_the_log_and_a_restart_of_the_daemon` in `tests/cluster/test_apply_jobs.py`.
