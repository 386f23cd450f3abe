# Replacing a node key beside large values made healthy nodes look like liars

One cause is mended, and the rest is **open**.

**Found by** an independent check of clients' requests against the promises.

**How it showed.** A sentinel's key was replaced during a partition of 1.5 s. Honest nodes counted bad frames, `torus` named liars, and `check` was CRITICAL.

**Cause.** Between adopting a version and its next step, a node checked receipts of the old version with the new keys.

**Fix.** It passes those over. In two runs since, the same load still made one or two neighbours of the rekeyed node count a bad frame from it, after three and four changes, and `check` warned there.
A guess was that it signs a receipt before it has read its new secret. The second run had a guard against that, so there is another cause, which has not been traced.

**Test.** `Spreading.AReceiptThatComesJustAfterItsKeyWasReplacedIsNoBadFrame`. What remains has no test.
