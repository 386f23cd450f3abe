# An abandoned publish evicted old large orders from a small disk

**Found by** an independent test of large values.

**How it showed.** The values had their half of the disk. A publish that ended without a message had by then cost every node its oldest orders.

**Cause.** `retain_value_bytes` evicted only after the message, but the half of the disk evicted before the first byte.

**Fix.** The half now follows the same rule. A value without a message may use free room beyond it, as far as old values could give way. They go once the message is there.

An independent test then found that a measurement of the disk could still include the abandoned file, which looked like another writer. So a lack of room must now last before it evicts. That alone still lost the order on one of 14 busy nodes. An unfinished file is now also emptied as it is deleted, since a thread may still have it open.

**Cost.** For that time the values take more than half, though never the log's margin.

**What cannot be fixed.** If the disk cannot hold both, the old value must go first, since a publish is acknowledged only once its bytes are stored. To refuse it would stop all large orders on a disk that history has filled.

**Test.** `MakingRoom.NorDoesItWhenTheValuesHaveTheirHalfOfTheDisk` and `MakingRoom.AnOfferThatEndsWhileTheDiskIsMeasuredEvictsNoOrder`.
