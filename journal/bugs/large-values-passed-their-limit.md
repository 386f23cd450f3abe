# Large values that came together stayed past `retain_value_bytes`

**Found by** an independent test of storage and catching up.

**How it showed.** Nodes had 12 MB under a limit of 3.5 MB, 30 s after the last order.

**Cause.** Only an allocation evicted, and it counted no value that was under way.

**Fix.** Each sweep evicts down to the limit. Values that are under 20 s old still stay, so the limit may be passed for that long. Counting offers was rejected: one controller's unfinished offers could then block all others.
The limit of 4,096 values now makes a new value wait too.

**Cost.** None that is known.

**Still open.** The limit is passed for those 20 s. To evict sooner would lose acknowledged orders. To let offers wait for each other would deadlock: nodes hear two controllers' offers in different orders, so each could hold the room at half of the sentinels, and neither get its quorum.

**Test.** `Eviction.BringsValuesThatCameTogetherBackWithinTheLimit`. `KnownIssue.ValuesThatCameTogetherStayWithinTheLimit` is expected to fail.
