# The simulator no longer changed an entry's signature

**How it showed.** The planted bug `signature-without-its-leading-zero` was not caught.

**Found by** `tests/planted/run --sample`.

**Cause.** Entries had gained a countersignature, and the simulator's mutator took that field for the signature.

**Fix.** The mutator knows both fields, and changes either.

**Cost.** None. The product was not affected.

**Test.** That planted bug, which runs in CI.
