# A controller whose `max_state_keys` had been lowered could stamp a false fingerprint

**How it showed.** In a test, a controller restarted with a lower limit, and adopted undecided entries with more keys than that. Its next stamp left those keys out, so no node's table could have matched it.

**Found by** an independent tester, by reading.

**Cause.** The start checks the limit against the decided entries only, and a full table takes no further key.

**Fix.** The controller checks its draft against the stamp of the last entry that it adopts. If they differ it repeats that stamp, and refuses its state topics.

**Cost.** Those topics wait until the limit is raised again.

**Test.** `Notary.StampsNoFalseFingerprintIfItsTailPassesALoweredLimit` in `tests/state/keeper_test.cc`.
