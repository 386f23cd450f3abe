# A second restore ran orders again (partly open)

**How it showed.** A host went back to an old backup, ran orders, and was then restored from a newer backup. That one counted as current, and repeated those orders.
It took a move of the cursor between the two backups, or restores into new folders. And a backup of a cursor of 0.2.0 repeated orders at another path.

**Found by** an independent test of cursors.

**Cause.** The old backup knows neither the later name nor the later secret, so it cannot raise the newer backup's record. A file of 0.2.0 lists no names.

**Fix.** A cursor asks at every start about the names that it has left by a move, and is in doubt if one has gone ahead. It is not called old, since the other file may be running beside it.
A cursor that is found to be old, or is in doubt in a new folder, raises its path's generation. That outdates the backups with other secrets.
A file of 0.2.0 that was witnessed under another path or user is in doubt.

**Cost.** An extension of the reply to RegisterCursor. A cursor that is moved at the upgrade is in doubt once. So is a copy whose original has gone on and is then removed.

## What is open

| case | why the fix does not reach it |
|---|---|
| The two backups have different paths because of a copy, a move to another disk or a restore to a new path. The first runs on, and the second is then restored. | The first looks just like the original of a copy that is still in use. To ask about its name, or to mark it again, would put such a pair in doubt at every start. |
| A cursor of 0.2.0 is moved before this release has run with it, and a backup is restored to the old path. | The moved file has only a hash of its old path, and not the one that names the record. |

Random runs of twelve moves, restarts and restores still repeated an order on three seeds, each after a move to another disk and several restores. With one restore they repeated none.
The node could look for that record by trying the secret on each that its neighbours hold. That was not built.

**Test.** `TwoRestores` and `WithoutNames` in `tests/cluster/test_cursor_lineage.py`. The last case of each is expected to fail.
