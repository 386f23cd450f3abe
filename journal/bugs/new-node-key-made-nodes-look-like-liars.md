# Replacing a node key beside large values made healthy nodes look like liars

**Found by** an independent check of clients' requests against the promises.

**How it showed.** A sentinel's key was replaced during a partition of 1.5 s. Honest nodes counted bad frames, `torus` named liars, and `check` was CRITICAL.

**Cause.** An offer's receipts belong to one version of the manifest, but used the keys of the present one. After adopting a version, a node checked old receipts with the new keys, and the rekeyed sentinel signed an old one with its new key.

**Fix.** Receipts of an earlier version are neither checked nor signed.
With only the first half, the load still failed after three to six changes. A wrong guess was that the sentinel had yet to read its new secret, and a guard against that did not help.

**Test.** `Spreading.AReceiptThatComesJustAfterItsKeyWasReplacedIsNoBadFrame`, and `Spreading.ASentinelSignsNoReceiptOfAnEarlierVersionWithItsNewKey`.
