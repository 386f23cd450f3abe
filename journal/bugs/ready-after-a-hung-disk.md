# When a hung disk answered at last, the node said `ready` before it had written what had waited

**How it showed.** For 45 ms after a disk thawed, a node said `ready` with a log that was 7.6 s old.

**Found by** an independent tester.

**Cause.** When one commit ended, the wait for the next was timed from then, and not from when its entries were decided.

**Fix.** The node remembers when it first wrote past the commit that it waits for.

**Cost.** A disk whose commits each take over half a second now keeps its node from being `ready`, since that node can be a second behind.

**Test.** `Staleness.NorIsItReadyWhenItsDiskHasFinishedOnlyTheFirstOfItsWrites`.
