# `publish --jsonl` refused the line that `subscribe` prints for a deletion

**How it showed.** A replay kept keys that had been deleted, and exited 1.

**Found by** an independent test that replayed other systems' bug reports.

**Cause.** Such a line has no `data`, and its `kind` was passed over.

**Fix.** It is published as a deletion. One that has `data` too is refused.

**Cost.** None.

**Test.** `test_subscribed_transactions_and_deletions_are_published_again_as_such` in `tests/cluster/test_publish_inputs.py`.
