# Stopping an `apply` hid its failure from a waiting job

**How it showed.** An order had failed in one of two `apply`s, which was then stopped. The job after it ran, while `applied` said `failed`.

**Found by** a model that had not written the code, on real daemons.

**Cause.** `--after` had a rule of its own, which ranked the programs that were present above the stopped ones.

**Fix.** Both questions now have one answer, in `results/order_status.cc`. A stopped program's failure on a key's newest value counts too.

**Cost.** If another `apply` replaces the one that failed, jobs that name that message fail until `forget-apply`, or until its key has a newer value.

**Test.** `test_a_failure_stands_when_its_apply_is_stopped` in `tests/cluster/test_waits_across_restarts.py`.
