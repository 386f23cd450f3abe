# A connected node fell past retention on a source that was quiet after a burst

**How it showed.** A node took 3.7 times the declared rate, under no fault, with logs of 32 MiB. It lost a quiet source's orders while it served a busy one.

**Found by** an independent test of overload.

**Cause.** A node that is behind serves first the source whose next entry is oldest. It took the entries that it lacked to have come at an even rate, so after a burst the few later ones looked young.

**Fix.** It keeps up to 32 samples of each lagging stream's head, and dates an entry between them.

**Cost.** Up to 512 bytes for each source.

**After an outage.** Entries carry no time, so a node could not tell when in its outage one was sent. It spread a quiet source's entries over the whole catch-up, and retention took the early ones first.
But its neighbours know: the order of their logs is the order of their trims. Each tree's `RangeAdvert` now says how much of the retention has passed since the entry that the child needs, and the node goes by the third highest. That replaces the guess. The tester's node got all 914 orders.

Going by that word alone made `SlowNode.DoesNotWaitForASourceThatHasStalled` fail, probably because the word is a tick and a queue old. So it overrules the node's own lags only by a margin of one second.
It costs an extension in the adverts to a child that lags. Release 0.2.0 passes over it.

**Test.** `SlowNode.FallsNoFurtherBehindOnASourceThatIsQuietAfterABurst` and `SlowNode.TakesMessagesFromEarlyInAnOutageFirst`.
