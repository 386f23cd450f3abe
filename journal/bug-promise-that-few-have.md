# No node is ready for a source whose controller left a promise with a few neighbours, after the others restart

This bug is **open**.

**How it showed.** `toruscast-lab sim --seed 2071`, at 70ba784, on a torus with five links. Four of a compromised controller's neighbours were killed, and it led the fifth under two higher incarnations.
The four came back, and still abstained when the simulator gave up. Their trees [counted as silent](bug-old-disks-claim-an-end.md), so nodes said `catching-up` for that source, although every neighbour was up.

It takes no liar. An honest controller that dies when its `Prepare` has reached one of five neighbours, or two of six, leaves the same state if the power then fails. In those tests every node still has every message.

**Found by** the simulator.

**Cause.** A restarted acceptor must cover four peers, and covers one only if it has promised as much. It inherits a promise only from three peers, because a promise bears no signature.
So a promise that two of six have, or one of five, can be neither inherited nor left out.

**Fix.** None. Three were considered, and none was built.

- To leave such an answer uncovered is not safe. The acceptor may have made that promise itself, and forgotten it, while a liar denies it.
- To inherit a promise from one peer would let one liar make restarted acceptors refuse every leader.
- To inherit it if the acceptor has itself noted as high a bid might mend the honest case. But a liar could then turn a dead start's bid into a promise that fences a live leader, and a compromised controller need not bid.

A promise that carried the controller's signature could be inherited from one peer. That changes the wire format and the log, and needs the model to be checked again.

**Cost.** Nodes are not `ready` for that source until the controller is back or revoked, or the neighbours that abstain are [forced](../docs/runbook.md#restarting-beside-two-dead-neighbours).
The simulator does not excuse this, so other seeds may fail in the same way.

**Test.** `KnownIssueOfAPromiseThatTwoOfSixHave` and `KnownIssueOfAPromiseThatOneOfFiveHas` in `tests/sim/crashed_controller_test.cc` are expected to fail. They also show that the controller's return, and
`force-recovery`, end the wait. `PromiseThatFewOfSixHave` shows that a promise that one or three of six have does no harm.
