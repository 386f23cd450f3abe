# A program that could not start used up the job after its order

**How it showed.** The order stayed due and succeeded at the next start, but the job that waited for it had failed with 69. A stop under `--repeat-interrupted` did the same.

**Found by** a model that had not written the code, on real daemons.

**Cause.** The store did not keep that a failure was to be tried again, so every failure ended a wait.

**Fix.** Such a failure is pending until a final result replaces it, or `apply` says that it is past the order. `apply` says so only when `--stop-on-failure` stops it, so that failure still fails the job.

**Cost.** Beside an `apply` of 0.4.0, a job waits for the next try after `--stop-on-failure` too.

**Test.** `test_a_program_that_cannot_start_uses_up_no_job` in `tests/cluster/test_waits_across_restarts.py`.
