# Saving the state stopped a node for 18 s

**How it showed.** With 3,200 keys of 32 KB and 200 changes a second, a node with a slow disk delivered nothing for up to 18 s, and then skipped.

**Found by** a model that had not written the code, on real daemons over a slow block device.

**Cause.** The log took no entries while a segment that was due held an unsaved value. But the values were saved one source after another, so the oldest segment came free only when nearly all were saved. Each file had its own commit of the file system, and each value was read on the loop's thread.

**Fix.**

- The values go in the order of the log, and are asked of the disk ahead of time (`keeper_saving.cc`).
- A chore's files are all written before the first is synced.
- The log does not wait while what it holds back fits into 64 KiB for each unsaved value. The manual has always given each key that much beyond `retain_bytes`. The disk must have that room twice, since the files come before the segments go. Our first version forgot that, and `test_value_own_offer.py` ran out of disk.
- A round no longer waits for all of its values, or each deletion would hold the log back for three such waits.

Faster saving alone could not have been enough. In that case three quarters of the values outlive the log, so writing them twice and reading them once takes more than the disk has. A log that lasts a few seconds longer saves hardly any.

**Cost.** The log's segments can pass `retain_bytes` while the saving lags: 134 MiB against 96 in that case, in one run. The bound on the whole folder is the same. In that run the node's worst lag was 1.8 s, on a crowded machine, and nothing was skipped.

**Tests.** `SlowSaving` in tests/state. All four cases failed without the fix.
