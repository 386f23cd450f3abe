# Nodes stayed `ready`, and `get` gave a replaced value, while two trees named the newer one

**How it showed.** A table was acknowledged at four of its controller's neighbours. Two of them died, and the other two could not pass it on. If the controller then restarted and stayed `recovering`, or
if the disks of its last two neighbours hung, nodes gave the old table for as long as the run lasted. With a paused controller they gave it for 4.5 s.

**Found by** an independent tester, who attacked [an earlier fix](unready-beside-a-stalled-neighbour.md). A review then found a fourth way: two holders that reach only the controller.

**Cause.** Two trees named the entry, and two knew nothing of it. That made four fresh trees, so every node stood in for the two broken ones, with the end of its own log. The stand-ins and the
two that knew nothing were then a majority. The earlier fix relied on the controller's word that enough others would name the entry, and that word could be old or mistaken.

**Fix.** Each node judges for itself. A tree that has for a second named an entry which the node lacks no longer counts as a witness for an earlier end. The stand-ins then rest only on each other, their
hearsay counts up, and the nodes become unready. The controller's word and the neighbour's timer are gone. A liar gains nothing, since it could always silence its own tree.
In the first version a node that was far behind waited only for the oldest head that it lacked, so it never saw the dissent, and kept the stand-ins alive. A second tester found that.
Clearing the word when its link drops, and counting only neighbours that hold the entry, would have left the fourth way open.

**Cost.** The link protocol's version is 13. Nodes still take a moment to notice: 1.9 s in each of the tester's three cases, and up to 2.8 s in the simulator. Before the earlier fix that was 2.35 s there.

**Test.** The four tests from `Acknowledged.SoDoTwoWhoseControllerHasRestartedAndCannotRecover` on. Each fails without the fix, as does `HorizonTest.ANodeThatIsFarBehindDoesNotRefreshAnEndOnTheWordOfTreesThatNameMore`. `stalls_scattered` is unchanged.
