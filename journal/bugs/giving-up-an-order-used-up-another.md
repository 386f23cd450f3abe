# Giving up a failed order used up another

**How it showed.** With `--stop-on-failure`, a job failed while an earlier order waited. The guide's `apply --count 1 -- false` used up the one that waited, and the failed job ran again.

**Found by** an independent test of the connectors.

**Cause.** The cursor did not record which order had failed, and the command took the first that was unfinished.

**Fix.** The cursor lists the failed orders. With `--count`, nothing else starts until those are over. That overtakes nothing, since each had started before. One that has expired meanwhile counts too.

**Cost.** With `--count`, other sources wait until the node has caught up with the failed order's.

**Test.** `GivingUp` in `tests/cluster/test_apply_jobs.py`.
