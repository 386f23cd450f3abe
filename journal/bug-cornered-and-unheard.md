# Beside a dead node, a stream can wait for entries that a controller's neighbours trimmed before they had passed them on

This is not fixed.

**How it showed.** Seeds 1000000301322 and 1000000303782 stalled until their one faulty node was back. Their logs keep only a few entries. The nodes said `catching-up`, so `skip-gap` had nothing to consent to.

**Found by** the simulator.

**Cause.** Some of the controller's neighbours decide entries and trim them before anybody else has them. With one more node dead, no majority of the trees can vote for those entries. A node in that position
[asks to leap](../docs/protocol.md#gaps-gap_policy), but only while it hears from a majority of its trees. The other neighbours have restarted with those entries staged, so their trees do not count as heard until they have decided them.

**Fix.** None. Those trees must stay unheard, or a node could be `ready` without an acknowledged message. A node could ask to leap without them. But the nodes look just the same when a controller has died and left an entry that its
neighbours cannot finish. One liar's false floor would then make every node leap to an entry that may never be decided. We judged the wait to be the smaller harm, and did not build that.

**Cost.** The stream waits until the dead node is back, and then goes on by itself. Nodes that need the trimmed entries may have to leap then. It takes a retention that is shorter than one neighbour's lead over the others.

**Test.** `KnownIssue.RestartedNeighboursThatAreCorneredNeverAskToLeap`.
