# A stream of small values starved a larger one

**Found by** an independent test of large values.

**How it showed.** While one controller went on publishing smaller orders, another's publish of large state never ended.

**Cause.** A value waits rather than displace a young one, and the source that would have the least goes first. So each small order passed the large value, and was then young itself. The same happened on a small disk, and by reading, within one source's budget for unfinished values.

**Fix.** A request that has waited for 20 s has its turn, and no later one passes it. Without newcomers it would have had its room by then, so the order is unchanged unless something starves.
The turn ends after 40 s and comes again, since a value that is named again and again stays young. A controller's own state does not wait for the limit on orders. The other nodes cannot tell state from an offer.

The first version let that turn hold up named values too. An independent test showed that a controller then lost other controllers' orders, which went on without it. So an offer that waits now holds up only offers, and a controller's own value may use all free room in its turn.

**Still open,** as issue 120. If the controller's disk cannot hold the value beside the young orders, it waits for them to pause. The other nodes learn of a value only once it is uploaded, so they cannot give it a turn before. `KnownIssue.AValuePassesAStreamThatFillsItsControllersDisk` is expected to fail.

**Cost.** The smaller values wait during that turn. In the test, state has 45 s to get through at the limit, and an order 85 s, since that also waits at its controller.

**Test.** `TakingTurns` in tests/blobs/making_room_test.cc. None covers the budget, which takes values of a gibibyte.
