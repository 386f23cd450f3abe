# One controller's flood took the others' history

**Found by** a review of [the default rates](default-rates.md).

**How it showed.** By arithmetic, one controller at its default rate turns a log over in half a minute to three minutes. A node that rebooted meanwhile would miss the other controllers' orders too.

**Cause.** The log trims all sources at the same age. It wrote young entries again only within the time that the sum of the rates guarantees, which is half a second by default.

**Fix.** A log that lasts under ten minutes writes those minutes again for each source that stays within its share, which is a quarter of the log divided among the sources. No default rate could do that without throttling a site that has one busy controller. The shares are counted in memory, since a walk through the index of 40 sources at each roll would read it from the disk.

**Cost.** In a flood, up to a quarter of the log is written again in each pass. Logs that last longer, and shares under 16 MiB, cost nothing.

**Still open.** The flooding controller's own orders are certain only for the least time, and its flood still costs every node CPU. A node protects nothing that it logged before its start.

**Test.** `AFloodAtTheDefaultRatesTakesNothingOfAModestSourcesLastTenMinutes`.
