# A compromised controller and one liar could fill their neighbours' memory, gap after gap

**How it showed.** The controller had its neighbours stage a chain of entries that no node could decide, and a lying neighbour provoked a gap past them. With `skip_gaps` the neighbours leapt, kept those entries, and staged the next chain. This could be repeated without end.

**Found by** an independent tester, in an attack on the fix that keeps the staged entries which a leap passes.

**Cause.** Entries that a gap has passed stay until a later one is decided, but no longer counted towards the limit on what may be proposed.

**Fix.** Once gaps have passed more than a whole chain with nothing decided since, a neighbour stages nothing new until it has decided an entry.

**Cost.** Such a neighbour counts as a fault meanwhile.

**Test.** `ProvokedGap.AgainAndAgainDoesNotFillANeighboursMemory` in `tests/sim/compromised_controller_test.cc`.
