# Two restarts voided the good seq of a later revocation

**How it showed.** No node had missed an entry, yet after two restarts 21 or 22 of 27 had a checkpoint past the good seq, and a revocation withheld all the state.

**Found by** an independent test of agreement and restarts.

**Cause.** A start met [copies of old entries](start-replays-old-copies.md) first, and took the jump to the later entries for a gap.

**Fix.** The state is no longer shown those copies.

**Cost.** None. A checkpoint that has already moved stays, since nothing on the disk tells it from one that a true gap has moved.

**Test.** `StateAtStart.CopiesOfOldEntriesBringBackNoKeyAndMoveNoCheckpoint`.
