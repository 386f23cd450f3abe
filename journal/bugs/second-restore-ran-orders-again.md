# A second restore ran orders again

**How it showed.** A host went back to an old backup, ran orders, and was then restored from a newer backup. That one counted as current, and repeated those orders.
It took a move of the cursor between the two backups, or restores into new folders. And a backup of a cursor of 0.2.0 repeated orders at another path.

**Found by** an independent test of cursors.

**Cause.** The old backup knows neither the later name nor the later secret, so it cannot raise the newer backup's record. A file of 0.2.0 lists no names.

**Fix.** A cursor that is found to be old, or is in doubt in a new folder, raises its path's generation. That outdates the backups with other secrets.
A file of 0.2.0 that was witnessed under another path or user is in doubt.

**Cost.** A cursor that is moved at the upgrade is in doubt once.

## What that left open

| case | why the fix does not reach it |
|---|---|
| The two backups have different paths. The first runs on, and the second is then restored. | The first looks just like a copy or an original that is still in use. We built a cursor that asks about its former names at every start. That caught a plain move, but put such pairs in doubt at every start, so it was undone. |
| A new cursor has replaced one, whose backup is then restored to another path. | Only the present path's generation is asked for. To ask for the former one's was not tried. It would put a moved cursor in doubt if its old path is used again. |
| A cursor of 0.2.0 is moved before this release has run with it, and a backup is restored to the old path. | The moved file has only a hash of its old path, and not the one that names the record. |

The node could look for that record by trying the secret on each that its neighbours hold. That was not built.

[One name for a cursor](../one-name-for-a-cursor.md) has closed all three.

**Test.** `TwoRestores`, `WithoutNames` and `Moves` in `tests/cluster/test_cursor_lineage.py`.
