# No node is ready for a source whose controller left a promise with a few neighbours, after the others restart

This is fixed for an honest controller, unless the notes of its bid are lost. It is **open** for a compromised controller.

**How it showed.** `toruscast-lab sim --seed 2071`, at 70ba784, on a torus with five links. Four of a compromised controller's neighbours were killed, and it led the fifth under two higher incarnations.
The four came back, and still abstained when the simulator gave up. Their trees [counted as silent](old-disks-claim-an-end.md), so nodes said `catching-up` for that source, although every neighbour was up.

It took no liar. An honest controller that died when its `Prepare` had reached one of five neighbours, or two of six, left the same state if the power then failed. In those tests every node still had every message.

**Found by** the simulator.

**Cause.** A restarted acceptor must cover four peers, and covers one only if it has promised as much. It inherited a promise only from three peers, because a promise bears no signature.
So a promise that two of six had, or one of five, could be neither inherited nor left out.

**Fix.** An honest controller asks for promises only once a majority has noted its bid on disk. So an acceptor also inherits a promise that is no higher than its own note of a bid, if too many peers have it to be left out,
and it has had no link to the controller for a second. The notes of three peers serve as well as its own: a tester found that a neighbour which had been down for the bid was left waiting, so a `Poll` now has the bid in 8 more bytes. The others then inherit it from three. No quorum has changed, and a promise only ever makes an acceptor say less, so the argument for safety is the same.

A promise that only one of six had was at first always left out. So the others waited beside a dead neighbour, and so did two that were reimaged together. An acceptor now inherits that one too, under the same conditions, once it has
for 3 s had a quorum of answers with that peer and none without. We had feared to give one liar the power that takes two. But it gets that power only while another peer is silent or has lost its disk, and the acceptor's link to a live leader is down, which makes three faults.
In the model an acceptor may now inherit any promise that was bid and that one peer claims.

To leave such an answer uncovered was considered, and is not safe. The acceptor may have made that promise itself, and forgotten it, while a liar denies it.

**Cost.** Liars could turn the bid of a start that died into a promise that refuses a live leader with a lower number. That takes two liars (one with five links), a restart of the acceptor while its link to the controller is down,
and a leader that had lost the disk on which that bid was recorded. The acceptor then raises an alarm, and the controller's next start ends it.

**Still open.** A compromised controller need not bid, and what it leaves looks like the word of two liars. To inherit on that word would let them make restarted acceptors refuse every leader. Nodes are then not `ready`
for that source until the controller is revoked, or the neighbours that abstain are [forced](../../docs/guide/runbook.md#restarting-beside-two-dead-neighbours). The simulator does not excuse this.
A promise that carried the controller's signature could be inherited from one peer. That changes the log's format, and was not built: such a controller can also keep nodes from `ready` with an entry that it never finishes.

An honest controller can leave the same state if only a bare majority noted its bid, and too many of those are then reimaged or dead: two of the four, or with five links one of the three. What is left is again the word of as many as may lie.

**Test.** `PromiseThatFewOfSixHave` and `PromiseThatOneOfFiveHas` in `tests/sim/crashed_controller_test.cc`. `KnownIssueOfAPromiseWithoutABid`, beside them, is expected to fail. Seeds 2071 and 4663 no longer show it, since `ready` does not depend on a neighbour's abstention any more.
