# A low `max_entries_per_s` kept a controller below its `max_bytes_per_s`

**How it showed.** At 2 entries a second and a rate of 2,000,000 bytes, a controller sent about 125,000 bytes a second. The document on rates had denied that this could happen.

**Found by** an independent tester.

**Cause.** An entry holds about 64 KiB, and a full one counted against the limit like any other.

**Fix.** The limit is there to make a controller pack its messages. So an entry that comes to more than 64 KiB together with the one before it now [costs only as much](../../docs/guide/rate-limits.md#at-the-controller) as lets the byte rate through.
Judging each entry by its own size would not do, since a small entry is also closed when the next message is large. The least retention time counts the larger number of entries.

A second tester found the cap still there while a stream is pulled, because entries are then closed at 16 KiB. Now they are not, if the limit on entries is below the default and too low for that.
At the default of 4,000 a pulled stream is still held to 16 KiB an entry, which is 65 MB a second.

At first we only corrected the document and added a warning, which is now gone. Larger entries would have broken every bound on memory, and refusing such a config would have stopped nodes at an upgrade.

**Cost.** Nothing changes where `max_entries_per_s` allows an entry for each 32 KiB of the byte rate. Elsewhere a controller may now send that many, if they are full, so an operator who had lowered only the limit on entries must lower the one on bytes too.
With the default rates the least retention time of one controller in 8 GiB falls from 32 to 30 s. A neighbour that runs the older program holds the controller to the lower rate, as before.

**Test.** `SourceLimiter.ALowLimitOnEntriesLetsAControllerReachItsLimitOnBytes`, `SourceLimiter.ALargeEntryBuysAtMostOneSmallOne` and `Flood.AnHonestControllerReachesItsRateInBytesDespiteALowLimitOnEntries`, with the test after it.
