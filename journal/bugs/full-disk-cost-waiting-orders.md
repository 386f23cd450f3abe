# A disk that was full for 15 s cost the large orders that waited in `apply`

**How it showed.** Three large orders waited behind a slow one, and another writer filled the disk. The daemon deleted their values to keep its log going. Once there was room, `apply` exited at every start with "this node no longer keeps the value", although all six neighbours had them.

**Found by** a model that had not written the code.

**Cause.** Giving way to other files raised the same floor as retention does, and nothing below the floor was ever fetched again.

**Fix.** The store keeps a second floor, which leaves such values out. A reader that asks for one makes it wanted again. Until the node has room for it, it still tells its neighbours that it has dropped the value. All disks may have run short together, and the nodes would otherwise wait for each other for ever.

We first thought of fetching any evicted value for a reader. But on a disk that is simply small, one `subscribe --from-start` would then push out the values that `apply` is about to need. Our first version still did that while the shortage lasted, as a model that had not written it showed. Now nothing gives way to such a value, and the node stays `ready` while it fetches one.

**Cost.** After such a shortage a reader waits for the neighbours' word, where it had its gap at once.

**A restart made the loss final.** Only one floor was saved, and a full disk often stops the daemon. Both are saved now. The old file, `blobs-trimmed-SOURCE-SEQ`, has the floor below which nothing comes back. `blobs-displaced-SOURCE-SEQ` has the other, while that is higher. The new file has the higher floor so that its loss, or a release that ignores it, costs only a needless fetch. A start fetches no such value until a reader asks.

**Tests.** `LowDisk.FetchesAnOrderAgainThatHasGivenWayToOtherFiles` and the three cases after it, and `OtherFilesBesideAnOrder` in `tests/cluster/test_value_low_disk.py`, which fills a real disk.
