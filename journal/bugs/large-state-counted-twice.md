# Large state that fitted its limit was refused

**Found by** an independent test of large values and rollouts, and an independent check of clients' requests against the promises.

**How it showed.** A rollout of 600,000 bytes under a limit of 1 MiB was refused at its end. A large order on its way got state refused, and a lowered limit refused even a smaller replacement.

**Cause.** The limit was checked before the hash was known, and against every value under way.

**Fix.** It is checked after the upload, on the set of values that keys name or are about to. What does not grow always fits. A take-over goes by the highest limit that there has been.

**Cost.** A value of the same size as a stored one is refused only after its upload.

**Test.** The three `StateLimit` tests of tests/blobs/eviction_test.cc.
