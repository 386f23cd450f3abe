# A past revocation failed a job that named the successor's table

**How it showed.** Once the table had been replaced and trimmed, the job failed with "void, since its controller has been revoked".

**Found by** a model that had not written the code, on real daemons.

**Cause.** Only the table's result was left, which has no index. A message without one counted as being from before every fence.

**Fix.** The node also knows at which seq each version of the manifest began, and a message of the fence's version or a later one is the successor's.

**Test.** `test_a_successors_table_still_counts_once_it_is_replaced_and_trimmed` in `tests/cluster/test_after_a_revocation.py`.
