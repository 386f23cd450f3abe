# A liar's floor made a recovering controller leap over its undecided tail, and the stream stayed stuck after the liars had gone

**How it showed.** Two honest neighbours and two liars held twenty acknowledged messages, and the controller came back on an empty disk. The liars said that they kept nothing before the last entry, and the controller leapt to it.
It was still `recovering` 40 s after they had been replaced, and all other nodes said `behind-retention`. Nothing was lost.

**Found by** an independent tester.

**Cause.** The controller adopted the tail from the end of its leap. Two neighbours needed the entries before that, which lay in its hole. The backfill begins only once the entry after a hole is decided, and that needed those neighbours.

**Fix.** The controller fetches such entries back from its neighbours as it does trimmed ones: one by one, each checked against the hash in the next, beginning at its first proposal. So it proposes nothing but the chain that it has adopted.

**Cost.** None. They share the room for trimmed entries.

**Test.** `Acknowledged.AControllerThatHasLeaptOverThemStillHasThemDelivered`.
