# A disk that was full for 15 s cost the large orders that waited in `apply`

**How it showed.** Three large orders waited behind a slow one, and another writer filled the disk. The daemon deleted their values to keep its log going. Once there was room, `apply` exited at every start with "this node no longer keeps the value", although all six neighbours had them.

**Found by** a model that had not written the code.

**Cause.** Giving way to other files raised the same floor as retention does, and nothing below the floor was ever fetched again.

**Fix.** The store keeps a second floor, which leaves such values out. A reader that asks for one makes it wanted again. Until the node has room for it, it still tells its neighbours that it has dropped the value. All disks may have run short together, and the nodes would otherwise wait for each other for ever.

We first thought of fetching any evicted value for a reader. But on a disk that is simply small, one `subscribe --from-start` would then push out the values that `apply` is about to need. Our first version still did that while the shortage lasted, as a model that had not written it showed. Now nothing gives way to such a value, and the node stays `ready` while it fetches one.

**Cost.** After such a shortage a reader waits for the neighbours' word, where it had its gap at once.

**Open in part.** Only one floor is saved, so a restart after the eviction makes the loss final. A full disk often stops the daemon, and the case that showed this bug then fails as before: it passed in one run, and failed in five. Saving the second takes a new file in the data folder. It belongs with one rule for all that a node drops, and we had no time for that.

**Tests.** `LowDisk.FetchesAnOrderAgainThatHasGivenWayToOtherFiles` and the two cases after it. `KnownIssue.AnOrderThatHasGivenWayIsFetchedAgainAfterARestart` is expected to fail.
