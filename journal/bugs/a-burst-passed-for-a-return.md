# Controllers that flooded in turns passed three slow nodes

**Found by** a model that had not written the code, on real daemons. No release had this rule.

**How it showed.** Three of 27 nodes took 250 KB a second, the logs had 24 MiB, and five controllers flooded for 4 s each. Each sent a whole window or more, and all three nodes skipped.

**Cause.** A burst makes the neighbours' figure jump, and a node took that for its own return, and excused most of it. A controller that had never sent had not called the roll either, and trusted unheard nodes with a whole window. And a late report climbs only with further rounds, which a quiet controller seldom began, so it gave the nodes up as silent. The overload's floor had hidden all this until one slow machine no longer brought it in.

**Fix.** A jump is no return if the node has been at work ever since it last had everything. A controller calls once the others have logged a quarter of a window, and then distrusts unheard nodes as after a restart. A quiet one calls again soon while it lacks reports that it needs. The first call alone did not help, and with the first cure it held only in the simulator.

**Cost.** An absence of under 5 s is no longer excused. Each controller makes a few more calls.

**Test.** `ThreeSlowNodes.AreWaitedForByControllersThatFloodInTurns` and `Gauge.DoesNotTakeABurstForAReturn`. No test covers the quiet controller's calls alone.
