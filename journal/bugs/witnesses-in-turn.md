# Two liars in turn made every node hand over a value that no entry had held

**How it showed.** A compromised controller stamped an invented row. One liar offered it, and was replaced as the runbook says. Later a second liar offered it. There were never more than two faults at once,
yet all 25 healthy nodes were `ready`, and `get` and `apply` handed over the invented routing table.

**Found by** an independent tester, on real daemons.

**Cause.** A node kept each neighbour's testimony for as long as its table was not whole. Nodes two hops from the first liar still had its word as hearsay, and added the second liar's to it.

**Fix.** The witnesses must stand at the same time. A replacement ends a liar's links, so a neighbour's own word is dropped when its link falls. Hearsay counts only if it was asked for after the other witnesses
had been heard, and is dropped once that neighbour no longer repeats it. No limit on time is involved, so it does not matter how quickly a liar is replaced, or how long a node is paused.

**Cost.** Inside a reimaged block, a node that depends on hearsay may have to ask up to twice more, at intervals of 0.5 to 4.6 s. No format changes.

**Test.** `Witnesses.LiarsInTurnDoNotAddUp` in `tests/state/witnesses_test.cc`. The tester's script now finds the value on no node.
