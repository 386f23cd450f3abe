# `apply` skipped orders in silence after a stream had begun anew

**How it showed.** Every log was emptied, as the error for an old log format advised. Of 15 new orders, an `apply` with its cursor at 11 handed over 4.

**Found by** an independent tester, who tried an upgrade.

**Cause.** A cursor held only the cluster's name and seqs, and nothing noticed a cursor beyond the stream's end.

**Fix.** `apply` exits 1 if a `ready` source stays below the cursor for 5 s. The cursor also keeps a hash of the last message that was handed over from each
source, which is compared with the log after each connection. The runbook now has [a procedure for upgrades](../docs/runbook.md#upgrading-to-another-protocol-or-log-format), with a new cluster name, and the error points to it.

**Cost.** One more read for each source and connection. Old cursors still load. A new stream that has passed the cursor before `apply` starts goes unnoticed
if the cursor has no hash for that source, or if retention has taken that seq and no later one than the cursor's. Old logs are still not converted.

**Test.** `test_it_refuses_a_stream_that_has_begun_anew` in `tests/cluster/test_apply.py`.
