# `init` accepted a falling epoch when a former host came back

**How it showed.** With a host that had been out of the torus for an epoch, `init` let the epoch fall and a controller be dropped.

**Found by** an independent tester.

**Cause.** It compared the inventory with the first host's config, which was stale.

**Fix.** It compares with a config of the highest epoch.

**Cost.** It reads every config once more.

**Test.** `test_the_stale_config_of_a_returning_host_does_not_let_the_epoch_fall` in `tests/cluster/test_site.py`.
