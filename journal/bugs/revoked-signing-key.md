# A revoked signing key erased a controller's state, or stopped that controller for good

**How it showed.** A key had been replaced and revoked by `last_seq`. A lying neighbour with that key named an entry without messages at the controller's next restart.
Its empty stamp made `get` say on every node that no key had been published. With the generation's last incarnation in it, the controller stayed `recovering`, also after the liar was gone.

**Found by** three independent testers.

**Cause.** `last_seq` bounds seqs, and an empty entry uses none, so the key could still sign one. Recovery adopted it. It then bid one above the entry's incarnation, which
was a number of the next generation, and saved that on its disk.

**Fix.** Recovery adopts only what the controller has [countersigned](stolen-signing-key.md). It also never sends or saves a bid past its generation, and says so in `status`.

**Cost.** None beyond the countersignature's.

**Test.** `RevokedKey` and `FalseTip.OfTheLastIncarnationMakesNoBidOfTheNextGeneration` in `tests/sim/false_tip_test.cc`.
