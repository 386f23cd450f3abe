# A restart of the daemon failed the job that waited for a trimmed job

**How it showed.** About one clean restart in three failed a waiting job with "it is void, or lies in a gap", while the long job that it named was still running.

**Found by** a model that had not written the code, on real daemons.

**Cause.** The daemon protected such an order for 5 s after its start, or until `apply` greeted it. The greeting comes before the frames that say what is running.

**Fix.** The timer is gone. An `apply` may hold any order until it has said that it does not.

**Test.** `test_a_trimmed_job_is_awaited_while_its_apply_has_not_spoken` in `tests/cluster/test_waits_across_restarts.py`.
