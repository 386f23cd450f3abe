# One liar that sent its shards late throttled a stream for good

**How it showed.** In the simulator, a liar voted at once and sent each shard just before the timeout for parity. The stream carried 1,772 of 3,000 messages a second.

**Found by** a review.

**Cause.** A busy node took only four shards, and asked for parity after a timeout. A liar that always just met that timeout was never replaced.

**Fix.** Parity on demand is gone. A node takes all six shards, or, if its links are full, pulls each entry from its quickest neighbours: see [flow control](../flow-control.md).

**Cost.** A node whose links have room takes half as many bytes again as the entries have.

**Test.** `StormBesideSlowLiars.GoesAsFastAsBesideDeadNodes`, by shards and by pulls, and `PullsBesideLiars.NobodyIsThrottled`.
