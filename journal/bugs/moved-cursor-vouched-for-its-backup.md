# A restored host ran orders again if its cursor had been moved

**How it showed.** A host was backed up. Its cursor was then moved, or given to another user. After a restore, every order since the backup ran again in silence.

**Found by** an independent test of the clients.

**Cause.** The witnesses name a record by path and user. The moved cursor never raised its old record, which then vouched for the backup.

**Fix.** The cursor lists its last five names, and raises the records of all. At its first start under a new name it also asks about the others, in case it is a backup that was restored elsewhere.

Naming the record by the secret alone would orphan the records that guard existing backups. It would also make a copy and its original take each other for backups, and skip orders. So a name is left alone while a file with the same secret is at its path.

**Cost.** One more record at each witness for each former name. A cursor that is copied, and whose original stays for good, does not guard the original's backups. Nor does one that was moved before this release first ran with it, since 0.2.0 kept only a hash of the old name. A cursor that cannot see its old place took [another fix](cursor-copied-out-of-sight.md).

[One name for a cursor](../one-name-for-a-cursor.md) has replaced most of this.

**Test.** `tests/cluster/test_moved_cursor.py`.
