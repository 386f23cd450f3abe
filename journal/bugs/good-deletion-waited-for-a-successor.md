# A deletion up to the good seq was hidden until a successor ran

**How it showed.** `apply --deletions` started between the fence and the successor, and was not told of a deletion that the good seq covered.

**Found by** an independent test of revocations.

**Cause.** A node gave no deletion from a table that ended at the fence.

**Fix.** Once the good seq holds, it gives those that it remembers, and infers those that the fence does not list.

**Cost.** None.

**Test.** `UpToTheGoodSeqIsKnownBeforeASuccessorRuns` in `tests/state/deletion_test.cc`.
