# One unreadable sector ended a daemon, and it never started again

**How it showed.** A subscriber read old history with one sector that gave EIO. The daemon exited, and three starts failed.

**Found by** an independent tester.

**Cause.** A failed read made the daemon open its log again, and recovery gave up at any read error.

**Fix.** [Repair in place](../repair-in-place.md) keeps the running daemon up. A start still failed if the sector was in a header or in the part of the
log that it scans. Now every scan takes an unreadable block for damage. In the last segment that includes a block past the last intact record, since it
may have held a later commit: it is never taken for a torn write. Only a disk on which no header at all can be read is refused.
The first version changed only the scan. An independent tester found that a start then still failed if its read of a source's newest entry reached into such a block, so single
records are now read in the same way.

**Cost.** An unreadable block anywhere in the last segment makes a controller's neighbour count as having lost its promises, even if the block was unused.

**Test.** `DamageTest.AStartTakesAnyUnreadableBlockForDamageAndHidesNoLoss` spoils each block of each file in turn.
`AnUnreadableBlockJustAfterTheNewestEntryDoesNotStopAStart` covers that second case, and
`RepairTest.ABlockThatCannotBeReadCostsOnlyItsOwnEntries` covers a running node.
