# A cursor that had begun as a copy passed its orders over when it was moved

**How it showed.** A cursor was copied, and both files ran. The copy was moved later, and `apply` called it an old copy. After a move to another disk, each further move put it in doubt.

**Found by** an independent test of cursors.

**Cause.** Under a new name it asked about all its former names. Those from before the copy hold the original's versions, or its own fork mark.

**Fix.** A cursor is judged only by its present name and the one that it used last. It leaves a fork mark under all the names from before a copy.
Whether it has left a name by a move or as a copy is decided once. A second independent test found that a copy took the later rename of its original for its own move, and made that pass for a backup.

[One name for a cursor](../one-name-for-a-cursor.md) has replaced this fix. A copy is now a backup.

**Test.** `Moves` and `OfTheLastRelease` in `tests/cluster/test_cursor_lineage.py`.
