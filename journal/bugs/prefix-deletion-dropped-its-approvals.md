# `delete --prefix` failed for more than 32 approved keys

**How it showed.** Every deletion was approved, and the command refused 40 keys and 70 keys.

**Found by** a model that had not written the code, on real daemons.

**Cause.** It made batches of 64, which is twice what an entry holds with approvals, and sent all but the last without them.

**Fix.** Each batch carries the approvals of its own keys, and is sized by what it takes in a request and in an entry.

**Cost.** Approved keys are deleted in transactions of at most 21.

**Test.** `test_deleting_by_prefix_takes_any_number_of_approved_keys` in `tests/cluster/test_approved_limits.py`.
