# After a start had failed on a full disk, the next one reported missing segments and had holes

**How it showed.** "Holes on a sound disk", in the simulator's seed 13855 at e7412f1, and in an earlier version of 1000000100771. The node reported damage to a sound disk, and set out to fetch history that it had meant to trim.

**Found by** the simulator.

**Cause.** A trim is recorded in the opening of a new segment. A full disk has no room for that, so the start deleted the surplus segments first. If it then failed or died, nothing said that they had gone on purpose.

**Fix.** The start first creates the empty file `trimmed-N`, which needs no block of data. A start that finds segments missing before N takes each source's newest entry at that point from the checkpoint in segment N, and gives up what is
missing up to there. Taking any missing segment at the old end for trimmed would have needed no mark, but would have hidden real damage.

**Cost.** One more file, and one more sync of the directory, in a start on a full disk. The log's format keeps its number, since no record changes: an older program ignores the file, and reports the segments as missing, as it did before.

**Test.** `FullDiskTest.WhatAnInterruptedStartDeletedCountsAsTrimmedAndNotAsDamage` interrupts that start at each of its changes to the disk. `FullDiskTest.ASegmentThatIsLostAfterAnInterruptedStartIsStillDamage` checks that the mark excuses nothing else.
