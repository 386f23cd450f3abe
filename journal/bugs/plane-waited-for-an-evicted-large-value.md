# A plane that was off waited for ever for a large value that the rest had evicted

**Found by** an independent test of storage and catching up.

**How it showed.** Its subscribers got no gap, and nothing later of that source, in 60 s.

**Cause.** Giving up takes three neighbours that say so, and a node of a plane has two outside it.

**Fix.** The word goes down the source's trees: a node that has no supplier tells each child what its parent in the same tree has said. Three neighbours' word has then come by three disjoint paths, so one is honest. The controller lies on all six, so its own word is not passed on.
An earlier fix passed on what two neighbours had said at first hand. That freed one plane, but not two adjacent ones.

An independent test of that fix found that a plane behind one that is still off went on waiting, since fewer than three trees reach it. So a node also says on which ports it has heard the word at first hand, and its neighbours count the paths of one or two links that share no node.

**Cost.** An extension of the status, which 0.2.0 passes over. Earlier releases read the status as a plain "gone".

**Test.** `CatchingUp.APlaneGivesUpWhatTheRestHasEvicted`, `CatchingUp.SoDoAdjacentPlanes`, `CatchingUp.SoDoesAPlaneBehindOneThatIsOff` and `CatchingUp.TwoLiarsCannotMakeNodesThatAreCutOffGiveAValueUp`.
