# A large publish was refused while its neighbours only waited for room

**Found by** an independent check of clients' requests against the promises.

**How it showed.** Three controllers published faster than `retain_value_bytes` let values in, and a publish was refused with no fault.

**Cause.** A publish failed after 30 s without progress, whatever the reason, and a source's smaller values could pass a larger one for ever.

**Fix.** It waits for as long as a majority of the neighbours have the offer and have not refused it. A source's values get room in turn.

**Cost.** Beside neighbours whose disks hang, the publisher's own timeout ends the wait.

**Test.** `Eviction.APublishWaitsForAnyTimeWhileItsNeighboursWaitForRoom`.
