# A plane that was off waited for ever for a large value that the rest had evicted

**Found by** an independent test of storage and catching up.

**How it showed.** Its subscribers got no gap, and nothing later of that source, in 60 s.

**Cause.** Giving up takes three neighbours that say so, and a node of a plane has two outside it.

**Fix.** A node that hears it from two at first hand passes that on, in a status with marks. Such word is not passed on again: that would let two liars start a chain through a block that is cut off.
Two adjacent planes that were both off still wait, and `check` advises `skip-gap`.

**Cost.** None that is known. Earlier releases read the status as a plain "gone".

**Test.** `CatchingUp.APlaneGivesUpWhatTheRestHasEvicted`, and `CatchingUp.TwoLiarsCannotMakeNodesThatAreCutOffGiveAValueUp`.
