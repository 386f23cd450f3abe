# After a revocation, `apply` could not tell a key that was left out from one that was deleted

**Found by** an independent test of agreement.

**How it showed.** A standby took over from a revoked owner, and the clean successor took the topic back. Every `apply --deletions` was then told that the withheld keys had been deleted.
The other way round, one withheld key, or a restart of the standby on a trimmed log, hid every deletion that the successor had made before a takeover.

**Cause.** A term's record had one mark for "this term began without some keys". It hid all deletions for that term, and none for the next.

**Fix.** The record lists the keys that were left out, and the values that have come down otherwise. Each takeover carries that forward. One function in `standby/lineage` judges a deletion by it.
Asking the former owners' tables instead would have needed no record, but a controller overwrites its table when it takes the topic back.

**Cost.** Up to 32 KiB in the record, as an extension that 0.2.0 passes over. After `--accept-risk`, past 4,096 such keys, or after a takeover by 0.2.0, earlier deletions are still not told.
Nor is that of a key which was left out, published again and deleted, if the next taker has forgotten the deletion.

**Test.** `tests/cluster/test_left_out_keys.py`.
