# After a clean reboot, a node did not miss its installer

**How it showed.** If the routes' unit did not come up, `check` said OK on a node without routes. Beside a second `apply` of the topic, a job ran before its table.

**Found by** a model that had not written the code, under a real systemd.

**Cause.** A shutdown sends SIGTERM, which counts as a stop on purpose, and the results file kept that mark across the boot.

**Fix.** A stop reaches the file only once the daemon has outlasted it by an hour, which is longer than systemd lets a shutdown take. The end of `--count` is saved at once. [When an order is pending](../when-an-order-is-pending.md#telling-a-shutdown-from-a-stop) has the options.

**Cost.** An `apply` that is retired less than an hour before [its host or container restarts](retired-apply-is-expected-back.md) shows as dead until `forget-apply`. The same holds for a `Reporter` that has left.

**Test.** `Reboots` in `tests/cluster/test_waits_across_restarts.py`, and `AStopOutlastsTheDaemonOnlyIfItWasNoPartOfAShutdown` in `tests/results/order_status_test.cc`.
