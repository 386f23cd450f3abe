# Under overload a controller's neighbours stayed `ready`, and `get` gave a table that had been replaced 7 s before

**How it showed.** Twenty of 27 controllers kept 5 Mbit/s cables full. One whose own cables were quick had a burst of 2 MB and then a routing table acknowledged at once. All six of
its neighbours gave the old table for 7.1 to 7.7 s more.

**Found by** an independent tester.

**Cause.** A neighbour believed the controller's head only as far as it had decided, or as other trees confirmed. But a message is acknowledged when it is committed. The
neighbours decided slowly and in step, so each kept drawing level with all that it heard of.

**Fix.** A neighbour also names the last entry that it knows to be committed, which a controller cannot invent. In three runs of the tester's case, the last old answer at any of nine nodes
came 1.1 s or less after the acknowledgement.

**A first attempt** named what was committed at the latest tick. Healthy nodes then heard of entries that were merely on their way, and in a test with slow hops the controller was
held back for 1.07 s instead of 0.76 s. The head is now what was committed a tick earlier, and that test gives 0.76 s again.

**Cost.** The news takes up to two ticks, or 400 ms, to leave the neighbour. For what a compromised controller gains, see [the sister bug](ready-without-an-acknowledged-message.md).

**Test.** `Acknowledged.ABurstThatTheNeighboursDecideSlowlyMakesThemUnready` in `tests/sim/acknowledged_test.cc`.
