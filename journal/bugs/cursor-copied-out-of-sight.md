# A cursor that could not see its old place guessed, and orders ran twice or not at all

**How it showed.** A cursor was moved out of root's private folder and given to a user. After a restore, orders ran again. A cursor that was copied into another container made its stopped original pass for a backup, which then skipped its orders.
And a node that went back to 0.2.0 found every cursor in doubt but root's and the daemon's.

**Found by** an independent test of [two](moved-cursor-vouched-for-its-backup.md) [earlier](readers-cursors-displaced-roots.md) fixes.

**Cause.** A forbidden path counted as holding the original, and a missing one as vacated. Neither follows. Separately, records named their owners at level 1, in bytes that 0.2.0 compares as a MAC.

**Fix.** The cursor remembers the device and inode of each former folder, and counts as moved only if it has looked into that folder. Otherwise it stores a fork mark under the old name. A file that starts there is then in doubt, so the operator decides. An original that is running passes the mark by itself.
Records name their owners only from level 2.

Three cases were left at first, and have since been fixed:

- **A copy with the same path and user in another container** had its original's name, which then passed for a backup and skipped orders. A cursor that finds its folder changed now takes a new secret, and leaves a fork mark under the old. A new name would not do, since the path's generation must still guard it.
- **A copy whose original stayed in sight** left no mark, so a backup of the original ran orders again. Every copy now leaves one, and the exception is gone. A copy whose original has gone on is in doubt too.
- **At level 1,** other users' cursors displaced root's once the daemon had restarted. The node now saves the names and owners of its cursors, and goes on asking about them, which keeps their places. To send their versions again was rejected: after a restore, witnesses that had lost a record would then vouch for the backup.

A copy that is itself behind and cannot see its original still counts as a backup. A restore into a new folder leaves the same files and records, and must run nothing again.

**Cost.** An original that was stopped when its copy began is in doubt once. So is a backup of the last version before the folder's device or inode changed, and each such change takes one more record.

At level 1 the places were still not kept through a reimage, since a record had no byte for its owner. Records now always name their owners. [One name for a cursor](../one-name-for-a-cursor.md) has replaced the folders and the fork marks.

**Test.** `tests/cluster/test_moved_cursor.py`, and `test_and_after_a_reimage` in `tests/cluster/test_other_users.py`.
