# A plane that was off waited for ever for a large value that the rest had evicted

**Found by** an independent test of storage and catching up.

**How it showed.** Its subscribers got no gap, and nothing later of that source, in 60 s.

**Cause.** Giving up takes three neighbours that say so, and a node of a plane has two outside it.

**Fix.** The word goes down the source's trees: a node that has no supplier tells each child what its parent in the same tree has said. Three neighbours' word has then come by three disjoint paths, so one is honest. The controller lies on all six, so its own word is not passed on.
An earlier fix passed on what two neighbours had said at first hand. That freed one plane, but not two adjacent ones.

**Cost.** None that is known. Earlier releases read the status as a plain "gone".

**Test.** `CatchingUp.APlaneGivesUpWhatTheRestHasEvicted`, `CatchingUp.SoDoAdjacentPlanes` and `CatchingUp.TwoLiarsCannotMakeNodesThatAreCutOffGiveAValueUp`.
