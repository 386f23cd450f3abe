# A stream stops if a neighbour of its controller restarts while two others are faulty

This is **open**. It is a cost of making [every restarted acceptor catch up](../../docs/design/consensus.md#an-acceptor-that-restarts-catch_up-peer_poll).

**How it showed.** In a test of `Release`, one acceptor started again on its own disk just as a second died and a third fell silent. The controller's next start used to succeed. Since 25119b9 it waits,
and that commit gave the test a second's pause before the two faults, which hid the change.

**Found by** a review of changed tests.

**Cause.** The acceptor cannot tell that its disk is current, so it abstains until it has covered four of its five peers. Only three answer. It is then a third fault.

**Fix.** None is safe. Call the acceptors A to F, and compare two runs. In both the power has failed and come back, so nothing is left in any node's memory.

1. A is on its own disk, B and C are dead, and nobody lies. The controller proposes an entry Y for the next index. With only two faults, Y should be delivered, and that takes the word of all of A, D, E and F.
2. The controller and D lie, which is within the budget. Before the power failed, A, B, C and D certified an entry X for that index, and B and C delivered it. That must be possible without E and F, who might have been dead, so they never wrote X.
   No other node had written it yet. A comes back on a copy of its disk from before X. B and C are healthy, and slow to start. The controller and D now do just what they do in the first run.

Every honest node that is up has the same disk in both runs, and gets the same frames for as long as B and C are slow, which has no bound. So whatever rule delivers Y in the first run delivers it in the second, where B and C have delivered X.
That is a split, with two liars and one old disk, and a node that comes back on an old disk must never cost a right answer. So every safe rule waits in the first run. It is no help to poll three peers in place of four, to wait for a time, or to vouch only for
a leader's new entries: each is such a rule. The model finds such a split as `three-peers-polled`.

The argument rests on two things, and a fix would have to remove one. A node cannot tell its own disk from an old copy, which would take a counter in hardware that no backup restores. And an entry is delivered when just four nodes have written it, which would take
more acceptors than a controller has links. `force-recovery` is the operator's word that this is not the second run.

**Cost.** The stream waits until one of the two is back, or the operator [forces](../../docs/guide/runbook.md#restarting-beside-two-dead-neighbours) it.

**Test.** `KnownIssueOfARestartBesideTwoFaults` in `tests/sim/crashed_controller_test.cc` is the script without the pause. It is expected to fail, and shows that the stream goes on once the dead neighbour is back.
`LocksOfDeadStarts` checks the `Release` itself: with no pause at an acceptor that was only cut off, and at one that has restarted and caught up.
