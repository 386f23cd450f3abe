# The guaranteed rates alone outran slow nodes

**Found by** a model that had not written the code, on real daemons. The manual listed it as a limit.

**How it showed.** Three nodes took 250 KB a second, and five controllers were each guaranteed 64 KiB. One node lost an order. Forty controllers are guaranteed 2.6 MB a second, which is about what a starved machine took at full size.

**Cause.** Nothing held a controller below its guaranteed rate. With logs of a fixed size, that promise and the one to slow nodes cannot both hold.

**Fix.** The guarantee may overdraw a node's window by an eighth. Past that, the controllers share a third of the third slowest node's pace, as it reports it from level 4 on. Large values may take another third. For one or two nodes, which may be lying, the guarantees shrink only to the declared rate.

We first thought of letting the guarantee fall to nothing at the edge of retention. Three nodes there would then have stopped every order until they had regained a tenth of the log. Going by the nodes' own figure of retention would have been too late on short logs, since a slow node's report is seconds old.

Our first fix also followed three nodes whose disks were full, and whose pace was nil. Another controller's urgent orders then waited for up to 6 s. Our second left out every node that had not advanced for 2 s, and so missed those that advance in bursts. A node now counts with the pace at which it last advanced.

**Cost.** Beside three such nodes a controller gets less than its guarantee. With 40 controllers and a pace of 2 MB a second, each is sure of 17 KB a second.

**What is left.** With syncs of 5 s, three simulated nodes had gaps all the same, while publishers sent 3 MB a second. We did not trace it. By reading, a new segment takes several syncs, so they decide nothing for over 10 s and are given up. With syncs of 2 s they lose nothing. `KnownIssueOfThreeWhoseSyncsTakeFiveSeconds` is expected to fail.

**Test.** `HighGuarantee`, `UsualGuarantee`, and the seeds of `sim --slow-nodes` from 1000 on.
