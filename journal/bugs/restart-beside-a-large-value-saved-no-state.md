# A node that restarted beside a large value saved no more state

**Found by** an independent test of recent fixes, and by the unit tests of large values once they were run. No release had it.

**How it showed.** After a restart with a value of 100 kB on its disk, a node could not trim its log, and fell past retention. After a restart of all nodes the stream stopped within 20 MiB. A [dead controller's offer](dead-controllers-offer.md) also never lapsed.

**Cause.** One change was committed without being run, and lacked two lines. The state waits until the disk has been measured, but the measurement did not end that wait. And nothing called the function that lets offers lapse.

**Fix.** The measurement ends the wait, even if the last value has gone before it. Each sweep lets offers lapse.

**Cost.** None.

**Test.** `LowDisk.HoldsThemBackFromTheFirstMomentOfAStart`, `LapsedOffer.LosesItsPieces` and `LapsedOffer.GivesWayToTheLogWhichWaitsForThat`.
