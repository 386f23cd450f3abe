# A node that cannot keep up

Back-pressure does not wait for the slowest sixteenth of the nodes, until [retention is about to pass them](bugs/overload-loses-messages.md), so such a node must look after itself. Unless it says otherwise, each figure
is one **simulated** run of `bench/overload/block.toml`, in which eight nodes may receive half of the load for 8 s.

## Skipping to the present

**This was undone,** because it [lost messages](bugs/skip-to-the-present.md). Only the last paragraph of this section still stands.

A node used to skip to the oldest entry that a majority of its trees still kept, which is the next to be trimmed. Under load it fell off again at once.
It now skips to the third highest head, which two liars cannot have invented.

That gives up [a promise](holes-and-gaps.md): a skip no longer keeps all that the neighbours still have. What remains is that liars cannot *cause* one.
Skipping to the floor and leaping to the head would have kept the promise. But the backfill asks all six neighbours for every entry, and a node whose links are too slow can least afford that.
There is a second cost. A node that has skipped cannot supply what it left out, so three such neighbours put a node behind retention although it was away only briefly.

Nodes that skip together hear of different heads, and each needs the others' trees. So a node that has decided nothing since its skip follows the floors, which meet, and not
the head, which moves. That is reasoned: the one block that we simulated came back without this rule too. The bound on the length of a leap has gone, since it only kept a gap narrow. So has the shorter patience after a gap.

Seed 10,025 had another cause. Consent ends when a node has caught up, and each new skip then waited a second, while the controller waited for that node. The second is for
trees that only pass a floor on, and may yet get the entry. Three neighbours that have themselves gone past it never will, so the node now skips at once.
Over 2,000 seeds the slowest catch-up is about 2 s. That seed alone had taken 4.8 s, or more than the bound of 5.

## Falling behind alike

Entries carry no time. We considered the share of the parents' history that a node lacks, which needs no clock, but in a young cluster it makes a short lag look grave.
The lag is instead the time since the node was last level, times the share that it still lacks of the entries since then.

A source waits by not deciding, as it does for a slow disk, so its lanes fill and its parents stop. Weights in the puller would not have done: a source that needs less than its share never feels them.
At first no source was held below its guaranteed rate. Eight guarantees then took most of the slow nodes' links, so it is now a quarter.

Sources first waited only when their lags differed by a second. The test allows 1.5 s, and it failed when entries grew by a few bytes. With 12 seeds the widest difference
was then 1.1 to 1.7 s, so the test had passed by luck. They now wait from half a second on, and the same seeds give 0.7 to 1.1 s.

## Using the links that it has

The other nodes were never harmed: their p99 was 8.5 ms, against 8.3 without a cap. But the block delivered only 41% of its cap.

- **It did not know that it was congested.** A link counted as full only if the node itself was sending on it, so a node that only received too much went on taking six shards. A long wait for an answer now counts by itself.
- **64 entries are a long time on a quiet source.** A congested node now also pulls a source on which it has lagged behind three neighbours for 150 ms.
- **Eight sources each kept their own pulls in flight,** in one queue, until they were overdue and the node fell back on shards. Each now keeps two while that queue is long. This gained the most, from 60% to 72%.
- **Its neighbours told it of every entry that they decided,** a packet each, although it was seconds behind. It no longer asks for that.

With a first window of 64 KiB on each link, it then delivered 71% over the 8 s, **which misses the aim of 85%.** From the fourth second on, pulled entries are 83 to 88% of what it may receive, and the rest is votes, adverts and the packets' headers.
The first two seconds deliver about a third of the cap, because the parents' windows are full of shards when the cap begins.

## The time that is left

The forecast divides what the trees still keep, beyond the lag, by the growth of the lag over the last 3 to 6 s. Before the first trim their floors say nothing, so the node's own log stands in.
That log holds too little of the source that is furthest behind, so the forecast errs early: 4.9 s for a true 9.4 s in one test with a very short retention.
