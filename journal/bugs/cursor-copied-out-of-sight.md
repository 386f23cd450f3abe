# A cursor that could not see its old place guessed, and orders ran twice or not at all (partly open)

**How it showed.** A cursor was moved out of root's private folder and given to a user. After a restore, orders ran again. A cursor that was copied into another container made its stopped original pass for a backup, which then skipped its orders.
And a node that went back to 0.2.0 found every cursor in doubt but root's and the daemon's.

**Found by** an independent test of [two](moved-cursor-vouched-for-its-backup.md) [earlier](readers-cursors-displaced-roots.md) fixes.

**Cause.** A forbidden path counted as holding the original, and a missing one as vacated. Neither follows. Separately, records named their owners at level 1, in bytes that 0.2.0 compares as a MAC.

**Fix.** The cursor remembers the device and inode of each former folder, and counts as moved only if it has looked into that folder. Otherwise it stores a fork mark under the old name. A file that starts there is then in doubt, so the operator decides. An original that is running passes the mark by itself.
Records name their owners only from level 2.

**What is left.** A copy with the same path and user in another container has the same name, as in 0.2.0. To the witnesses that is a restore, so whichever of the two is behind at its start begins at the present, and names the seqs that it passes over. A restore into a new folder leaves the same files and records, and must run nothing again. Its test is expected to fail.

**Cost.** An original that was stopped when an unseen copy began is in doubt once. At level 1, other users' cursors can displace root's at the witnesses, as in 0.2.0.

**Test.** `tests/cluster/test_forked_cursor.py`, and `AtTheFirstLevelARecordIsTheSameWhoeverOwnsIt` in `tests/results/cursor_service_test.cc`.
