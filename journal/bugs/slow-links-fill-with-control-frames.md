# Very slow links fill with control frames (open)

**Found by** seeds 1011 and 1035 of `sim --slow-nodes`. They were the only two of seeds 1000 to 1039 to fail once the [limit on age](age-overtook-a-slow-node.md) and [the guaranteed rates](guarantees-outran-slow-nodes.md) gave way to slow nodes.

**How it shows.** Eight or nine of 27 nodes receive only 108 or 163 KB a second, and a controller restarts every few seconds. Some of them decide nothing for longer than `retain_age_s`, and skip. They are connected and at work all the while.

**Cause.** In 20 s, one such neighbour of a controller received about 8,300 frames, of which 36 were pieces of entries. About 3,100 were the acceptors' polls, which go every 50 ms by several ways until a new promise is complete. About 3,400 were the quorum's. The few pieces were spread over 16 entries.

**What we tried.** Polling no faster than the node's own round trip changed nothing, since the polls come from its quick peers. [Backing off towards a peer that has not answered](../patches/polls-back-off.patch) left 2,250 polls, and both seeds still failed. We kept neither. Pulling one entry at a time on such a link, and rationing the quorum's frames to it, are untried.

**Test.** `KnownIssueOfControlFrames` is expected to fail.
