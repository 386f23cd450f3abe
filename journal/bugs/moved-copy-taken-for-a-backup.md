# A cursor that had begun as a copy passed its orders over when it was moved

**How it showed.** A cursor was copied, and both files ran. The copy was moved later, and `apply` called it an old copy. After a move to another disk, each further move put it in doubt.

**Found by** an independent test of cursors.

**Cause.** Under a new name it asked about all its former names. Those from before the copy hold the original's versions, or its own fork mark.

**Fix.** It asks only about the names since it was last copied. It leaves a fork mark under all the earlier ones, where it used to raise those that the original had left by a move.

**Test.** `Copies` in `tests/cluster/test_cursor_lineage.py`.
