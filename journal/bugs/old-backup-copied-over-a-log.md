# An old backup that was copied over a log was not refused

**How it shows.** A backup is copied into a data folder whose log has turned over since. The daemon starts. In the runs that showed it, its answers stayed right.

**Found by** an independent test that checked its record of clients' requests against every promise.

**Cause, by reading.** Mixed copies are recognised by a segment that is there under both its open and its closed name. Here the closed one has been trimmed. The backup's segments all lie below the first that is kept, so they are taken for leftovers of an interrupted trim.

**Fix.** A copy of a log ends in an open segment, so a start refuses an open segment among those that were trimmed before the last one began.
That alone refused sound logs: in the simulated disk, power cuts in successive starts left such a name. So a segment is now closed durably before the one after its successor gets its name.

**Cost.** One more sync of the directory, in a start that follows such a cut. A folder that 0.2.0 left after those cuts would be refused. The message names the file to remove.

**Test.** `DamageTest.ABackupIsRefusedOnTopOfALogThatHasTrimmedAllItsSegments`, `DamageTest.PowerCutsNeverLeaveWhatLooksLikeSuchAMixture` and `tests/cluster/test_copied_nodes.py`.
