# One job's `kill 0` had every job launched again without end

**How it showed.** A job that cleaned up with `trap 'kill 0' EXIT` stopped `apply` and its other jobs. Each start launched them all again.

**Found by** an independent test of the connectors.

**Cause.** Every run stayed in `apply`'s process group. `apply` took the job's SIGTERM for a request to stop, and a run that fails during a stop comes again.

**Fix.** Each run has a session of its own. `apply` passes on a SIGINT that comes from a terminal, so Ctrl-C still ends the runs.
At first the program led that session. An independent test found that `setsid job` then forks and succeeds at once, so the program now joins a group that it does not lead.

**Cost.** A run cannot open `/dev/tty`, and Ctrl-Z does not stop it. A SIGTERM to `apply`'s group now lets the runs finish, as one to `apply` does.

**Test.** `Signals` in `tests/cluster/test_apply_jobs.py`. `test_a_job_that_a_stop_has_killed_comes_again` relied on the shared group, and now signals both groups, with the same assertions.
