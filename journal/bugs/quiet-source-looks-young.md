# A connected node fell past retention on a source that was quiet after a burst

**How it showed.** A node took 3.7 times the declared rate, under no fault, with logs of 32 MiB. It lost a quiet source's orders while it served a busy one.

**Found by** an independent test of overload.

**Cause.** A node that is behind serves first the source whose next entry is oldest. It took the entries that it lacked to have come at an even rate, so after a burst the few later ones looked young.

**Fix.** It keeps up to 32 samples of each lagging stream's head, and dates an entry between them. The entries of an outage now all count as older than those that came after it.

**Cost.** Up to 512 bytes for each source.

**Still open.** Entries carry no time, so a node cannot tell when in its outage one was sent. If a quiet source sent early in it, retention may take those first. And a source never yields to one of a lower weight.

**Test.** `SlowNode.FallsNoFurtherBehindOnASourceThatIsQuietAfterABurst`. `SlowNode.KnownIssueOfMessagesFromEarlyInAnOutage` is expected to fail.
