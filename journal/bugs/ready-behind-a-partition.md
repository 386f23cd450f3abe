# Behind a partition, two liars kept honest nodes `ready`, and `get` gave replaced values

**How it showed.** The controller's plane was cut off from the rest, and went on acknowledging with four of its neighbours. Two nodes of the rest said that their extents were fresh.
All 16 honest nodes on that side stayed `ready`, gave the old routing table, and said that a new key had not been published.

**Found by** an independent tester.

**Cause.** The two neighbours that had lost the controller went on saying where its stream ended, as they must when it is dead. With the two liars that made four trees.

**Fix.** Such a neighbour's extent is not firm. Four trees that are not all firm count only beside a fifth that agrees, or has lost the controller too. Three of those five are honest, so the controller has no four neighbours left with which to go on.
A node that has caught up makes the extents that it passes on firm. So a controller that is off costs nothing to a node beside two dead ones.

We first demanded five trees that agree. The simulator showed that a compromised controller could then keep every node unready with one unfinished entry, on three or five links.
It also showed that on five links, to demand all five trees leaves no node ready beside a dead controller and one dead neighbour, which is within the budget.

**What is left.** Two cases look just like faults within the budget, in which nodes must be ready. Both take two liars on top of a partition, or of a dead controller.

- On five or seven links, where one side of the torus is 2, this stops one liar and not two. On eight it stops two and not three. That is at the default `fault_budget`.
- The liars deny the last entries that were acknowledged before the cut, and an honest holder on this side cannot finish them.

**Cost.** While a controller is off or paused together with two of its neighbours, no node is `ready`, and `get` refuses the keys that may be that controller's. It took three before. With three links one is enough.
Delivery goes on. That state looks the same as the partition, if the two liars are neighbours. `check --without` warns of it. An extent has eight more bytes while its tree has lost the controller, in link protocol 15.

**Test.** `StalenessBehindAPartition.TwoLiarsKeepNobodyReady` in `tests/sim/staleness_test.cc`. `KnownIssueOfFiveLinks` there shows the first case that is left, and is expected to fail.

**Since then,** [readiness rests on the quorum](../readiness.md). That replaces the rule above, and closes what was left open here.
