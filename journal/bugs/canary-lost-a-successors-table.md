# A take-over made a canary delete a successor's good table

**How it showed.** The owner had once been revoked, and the canary had since been seeded or renumbered. A standby took the topic over during a trial. The canary went back to no value, although its earlier table was the successor's and was in force.

**Found by** a model that had not written the code, on release 0.4.0.

**Cause.** After a take-over `apply` judges a way back by an upper bound on the seqs that a revocation withholds. A node that has not logged the successor's first entry puts that bound far too late.

**Fix.** The undo file records the controller's latest fence at the start of the trial. The node gave the value under that fence, so the bound counts only if there has been another since.

**Cost.** If the good seq is lowered during a trial and the topic is taken over too, the canary goes back to what it held.

**Test.** `CursorFiles.AnUpperBoundVoidsNoValueThatHasOutlastedItsRevocation` in `tests/appliers/cursor_files_test.cc`.
