# Failing keys hid running jobs

**How it showed.** While any `apply` on a node failed on 1,024 keys, its running jobs were `not-begun`, and the follower never gave their results.

**Found by** a model that had not written the code, on real daemons.

**Cause.** Running and failing messages shared one limit.

**Fix.** Running messages have a limit of their own, of 4,096.

**Test.** `FailingKeysHideNoRunningJob` in `tests/results/order_status_test.cc`.
