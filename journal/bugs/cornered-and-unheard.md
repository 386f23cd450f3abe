# Beside a dead node, a stream can wait for entries that a controller's neighbours trimmed before they had passed them on

**How it showed.** Seeds 1000000301322 and 1000000303782 stalled until their one faulty node was back. Their logs keep only a few entries. The nodes said `catching-up`, so `skip-gap` had nothing to consent to.

**Found by** the simulator.

**Cause.** Some of the controller's neighbours decide entries and trim them before anybody else has them. With one more node dead, no majority of the trees can vote for those entries. A node in that position
[asks to leap](../../docs/design/protocol.md#gaps-gap_policy), but only while it hears from a majority of its trees. The other neighbours have restarted with those entries staged, so their trees do not count as heard until they have decided them.

**Fix.** At first there was none: those trees had to stay unheard, or a node could have been `ready` without an acknowledged message. Since [readiness rests on the quorum](../readiness.md), every tree whose parent speaks counts as heard.

That alone opened another hole, which we had foreseen and no test covered. The nodes look just the same when a controller has died and left entries that its neighbours cannot finish.
One liar's false floor then made nodes all over the torus `behind-retention`. So a neighbour whose link to the controller is down names only what it has decided, and the head of a tree that has gone quiet no longer counts.
A gap never ends past the head, so there is nothing to leap to.

**Tests.** `Gap.RestartedNeighboursThatAreCorneredLeap` and `Gap.ALiarCornersNobodyOnTheEntriesThatADeadControllerHasLeft`.
