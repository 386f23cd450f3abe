# A block whose backup was older than retention acknowledged seqs that were taken, while the rest was up

The controller's part of this fix has since given way to [asking the sentinels](../restarts-and-the-quorum.md).

**How it showed.** The 27 nodes around a controller, in a torus of 64, were restored from one backup. The other 37 ran all the time, and had trimmed the entries that follow the backup.
The block's eight corners said `behind-retention`. Its other nodes were `ready` with replaced values, and the controller acknowledged seq 2 although the rest had 137. Nobody said `forked`.

**Found by** an independent tester, who followed the runbook.

**Cause.** Most of the controller's own trees reach its neighbours without leaving the block, so they agreed on the old head. With a recent backup the true entries flow in and [contradict the block](restored-block.md). Here none could.
The spare trees, whose roots lie outside, did name the true head. But a node went by the family with the least hearsay, which was the controller's own.

**Fix.** A spare's head is passed on by nodes that have not caught up too, since it is always that of some log. An index that more trees of one spare name than may lie has been logged by an honest node.

- A node that lacks that entry is not `ready`.
- A controller that recovers adopts no chain that ends before it, and says why.
- Its neighbours report it in Progress, which every acknowledgement waits for. If it is past the controller's last proposal, the controller stops as `forked`.

The rest dials half of the links, up to half a second after the block's start, and a review got acknowledgements in that time. So a node that starts with a log waits 0.7 s from when it is first in touch or decides an entry.
It is not `ready` before it has the entries that it heard of meanwhile. While it waits, it tells a controller of no new delivery, which holds up the end of a recovery. The simulator runs without this wait.

Within the budget the last two rules never act, since whatever is logged was committed, and so is in the chain that a recovery adopts. Nothing is stored, so the effect of more liars ends when they do. No signature is involved, so a stolen key is of no use.

**What is left.** The block must have met the rest. If those links take more than 0.7 s longer than its own, it [runs without the rest](restored-block.md) meanwhile. A backup from before the stream's first entry does not wait at all.
A block that holds the roots of all three spares and most of their neighbours may not hear of it at all. On small tori, such as 4x4x2 and 4x3, a review found one or two nodes of the block that stayed `ready` with old values. And the block does not catch up by itself: [seed it](../../docs/guide/runbook.md#restoring-many-nodes).

**Cost.** A node that restarts with a log is `ready` 0.7 s after it is in touch, and not 0.3 s. A controller that restarts together with three or more of its neighbours recovers up to 0.7 s later. Progress is 8 bytes longer.

**Test.** `RestoredPastRetention` and `RestartedRack` in `tests/cluster/test_consensus.py`. `RestoredPastRetentionOnASmallTorus` shows the nodes that stay `ready`, and is expected to fail. The fix changed the simulator's timing, so that the seed of `sim_known_issue`, 1000000402157, passes, and is now required to. Its place is taken by 1000000402276, which stalls with and without the fix, but [for another cause](cornered-and-unheard.md).
