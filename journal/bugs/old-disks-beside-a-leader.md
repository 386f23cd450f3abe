# While the controller ran, neighbours on old disks said where its stream ended, and `get` gave a replaced value

**How it showed.** A table was acknowledged at four neighbours, and every node but the controller lost power. Two of the four stayed down, and two came back from a backup. All 24 nodes gave the
replaced table for as long as the run lasted.

**Found by** an independent tester.

**Cause.** A restarted neighbour's tree [stopped counting as silent](old-disks-claim-an-end.md) as soon as a controller led it. But it believes that controller's head only as far as its own log bears it out, and
neighbours that abstain make no certificate. An entry that it got back from the leader did not count as one of which it might have spoken before, either.

**Fix.** The silence lasts until the neighbour has caught up with the others, or has decided all that may have been acknowledged when they met, which `Lead` now names. What it stages of those entries keeps it silent until they are decided.
The first attempt waited for all that the leader had proposed. That made all nodes unready for a message that nobody had acknowledged, and a test and a seed of the simulator failed.
One that knows that it has lost its disk names the end of the controller's log, so it is enough if that has got as far. A second tester noticed that it need not have, if the controller has lost its disk too.

**Cost.** A restarted neighbour's tree is silent for longer. If three or more restart together while an entry is undecided, nodes are not `ready` until it is decided. `Lead` has one more field.
A compromised controller can name too much there, and so keep the trees of neighbours that abstain silent. It always could, by not leading them.

**Test.** `Acknowledged.SoDoTwoOnOldDisksThatHaveALeaderAndCannotCatchUp` and `SoDoTwoOnOldDisksThatHaveCaughtUpThroughALeader`. Each fails without its part of the fix, as does `SoDoTwoOnEmptyDisksWhoseLeaderHasLostItsDiskToo`.
