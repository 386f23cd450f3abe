# A block that came back from one backup acknowledged seqs that were taken, and never said `forked`

**Since closed** by [asking the sentinels at every start](../restarts-and-the-quorum.md). This page tells of the first fix, and of what that left.

**How it showed.** The 27 nodes around a controller, in a torus of 64, were restored from one backup and started while the rest was off. They gave replaced values, and the controller acknowledged a seq that the rest had delivered with other bytes.
With every node up again it went on, and each side answered `get` by its own history. Old configs from before a renumbering do the same, since the rest then refuses the block's links.

**Found by** an independent tester.

**Cause.** A controller that restarts waits until its neighbours have delivered its closing entry, trusting that the trees know better. But the spare trees let a large block decide by itself.
Once the rest was back, the neighbours raised an alarm about the true entries, and went on with the rival.

**Fix.** A node whose trees agree on a signed entry that does not follow its log is not `ready`, and takes nothing from other spares. If it is a neighbour, it tells the controller, which stops as `forked`.

**What is left.** Until the rest is back, the block sees just what it would see after a power cut of its own, while the rest is off. The only rule that tells them apart is to wait for nodes outside.
Any number that it waits for can come from a larger backup, and would stop a controller that restarts beside a large outage. We did not build that. This is far past the limit of two neighbours on old disks.

The fix does not act if the block has by then made its history the longer one, or has the configs of an earlier epoch. It then goes on acknowledging, and the nodes outside are `catching-up`, with an alarm or with refused links.

If the rest has trimmed the entries that follow the backup, [another rule](restored-past-retention.md) acts in its place.

**What to do.** [Restore as the runbook says.](../../docs/guide/runbook.md#restoring-many-nodes)

**Cost.** None within the budget, where no majority can carry such an entry.

**Test.** `RestoredBlock` in `tests/cluster/test_consensus.py`. `test_it_acknowledges_no_seq_that_the_rest_has` showed what was left, and now passes.
