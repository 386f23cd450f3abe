# A failed rollout deleted the canary's working value

**How it showed.** A value had been applied, and had since expired or gone in a revocation. A rollout failed, and the canary's program was told that the key was deleted. The other nodes kept the value.

**Found by** an independent test of rollouts.

**Cause.** The way back was what the node would hand over now, which was nothing. It was not what the program held.

**Fix.** `apply` records the seq that its program last accepted, in `CURSOR.accepted`, and `find_way_back` goes by that. An expired value is a way back. One that has gone with its topic or is withheld must not be handed over again, so the node declines the trial and says why.

**Cost.** One unsynced line for each value that is applied. After a revocation, a key that programs still hold needs a plain `publish` before its next rollout.

**Test.** `tests/cluster/test_way_back.py`.
