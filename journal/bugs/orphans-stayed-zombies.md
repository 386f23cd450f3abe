# A run's orphans stayed zombies, so a program that waited for one never ended

**How it showed.** A program started a helper in the background and waited until its pid was gone. Under `apply` it waited for ever, and so did every later order.

**Found by** an independent test of the clients.

**Cause.** A run's guard adopts the program's orphans, so that it can end them. It reaped only the program.

**Fix.** The guard reaps every child that has ended.

**Test.** `test_an_orphan_that_has_ended_is_gone_while_its_job_goes_on` in `tests/cluster/test_apply_jobs.py`.
