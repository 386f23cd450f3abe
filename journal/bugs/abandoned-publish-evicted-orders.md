# An abandoned publish evicted old large orders from a small disk

**Found by** an independent test of large values.

**How it showed.** The values had their half of the disk. A publish that ended without a message had by then cost every node its oldest orders.

**Cause.** `retain_value_bytes` evicted only after the message, but the half of the disk evicted before the first byte.

**Fix.** The half now follows the same rule. A value without a message may use free room beyond it, as far as old values could give way. They go once the message is there.

An independent test then found that a measurement of the disk could still include the abandoned file, which looked like another writer. So a lack of room must now last before it evicts. That alone still lost the order on one of 14 busy nodes. An unfinished file is now also emptied as it is deleted, since a thread may still have it open.

**Cost.** For that time the values take more than half, though never the log's margin.

**If the disk cannot hold both,** some nodes must delete the old value first, since a message goes out only once its bytes are stored. To refuse the new one would stop all large orders on a disk that history has filled. We had concluded that this could not be fixed. But an order needs only its controller and that one's neighbours before its message.

- The offer's ticket now says so, from level 4 on. Every other node keeps its history until the message has come, and is asked for its receipt afterwards.
- The controller and its neighbours only *lend* the room. The old order stays on their books as lacking, and they fetch it again if no message comes. It is then not young, and gives way again even while it is being fetched, so a retry does not wait for it.

We considered lending on all nodes, with three that keep everything, which would cover state too. But if those three then drop the order for good reason, all others lack it and none says that it is gone, so readers would wait for ever.

Our first version left lent orders among the four that a node repairs at a time. They then kept new orders from their turn.

On such disks each large order now waits the second in which its controller hopes for the sentinels.

**Still open.** State needs the sentinels' receipts before its message, and all nodes pass its bytes on. So an abandoned publish of large *state* still takes an old order's room, if no disk can hold both. That needs a value of nearly half the disk. The order is fetched again if a neighbour has it.

**Test.** `MakingRoom.NorDoesItWhenTheValuesHaveTheirHalfOfTheDisk`, `MakingRoom.AnOfferThatEndsWhileTheDiskIsMeasuredEvictsNoOrder`, `Eviction.AnAbandonedPublishEvictsNoOrder` and `Eviction.APublishAfterAnAbandonedOneWaitsForNoOrderThatIsFetchedAgain`. `KnownIssue.AnAbandonedPublishOfStateEvictsNoOrder` is expected to fail.
