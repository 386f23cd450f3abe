# Logs and peers from before the countersignature were misread as damaged or lying

**How it showed.** On the logs of a build from just before that change, the daemons took every entry for damage. Beside its peers, a node raised a false alarm.
Logs and peers of a9480c5 were refused, as they should be.

**Found by** an independent tester.

**Cause.** The layout of an entry had changed, and the numbers of the log's format and of the link protocol had not.

**Fix.** They are now 11 and 12.

**Cost.** None beyond that of the changes themselves: see [upgrading](../../docs/guide/runbook.md#upgrading-to-another-protocol-or-log-format).

**Test.** `StoreTest.ALogOfAnEarlierFormatIsRefusedAndLeftAlone` in `tests/log/store_test.cc`.
