# A controller that was held back at times named nobody

**Found by** two tests in the simulator, after other changes had shifted their timing.

**How it showed.** One slow node held a controller back for seconds. In a round now and then, `status` said so with an empty list of nodes.

**Cause.** The verdict lingers for a second, but a node was named only while its backstop lay below the window's limit. A report of a large step lifted it past that for one round.

**Fix.** While the declared rate has bound within that second, the slowest node is named for as long as it is near its backstop.

**Cost.** None that is known.

**Test.** `SmallDisks.TheBackstopGoesByWhatTheyHold`, which looks in such a round.
