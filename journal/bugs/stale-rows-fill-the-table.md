# A node that was past retention never regained the state while keys were updated

**How it showed.** 3,000 keys were replaced by 3,000 others while it was away. Under 1,000 updates a second it stayed `catching-up` until the updates stopped.

**Found by** an independent test of storage.

**Cause.** The deleted keys' rows filled its table, so it dropped live messages. What it lacked then changed faster than two neighbours could vouch for it.

**Fix.** From a gap until it is proven, a table has room for twice its limit. A table that a neighbour's rows have made whole now counts as proven at once. Before, only a full table kept a late copy of an old put from bringing its key back until the next entry.

**Cost.** Up to twice the rows in memory meanwhile.

**Test.** `StateAfterAGap.RowsOfDeletedKeysLeaveRoomForLiveMessages`.
