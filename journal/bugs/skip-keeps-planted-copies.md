# A node delivered a forgery, because planted copies outlasted their liars

**How it showed.** The controller was honest, and its signing key was stolen. Two relays that were behind retention each passed a liar's copy on, and then skipped. Those liars were stopped. Later two others gave a node the
remaining two votes, and it delivered the forged table. There were never more than two liars at once.

**Found by** an independent tester, on real daemons.

**Cause.** At a skip, a relay only marked what it had passed on as outdated. It could not read a replacement, so it sent nothing, and every later retraction began past the gap.

**Fix.** A relay retracts those copies at the skip. It also retracts any outdated copy whose replacement it cannot send.

**Cost.** A child loses true votes for entries that its parent has skipped, where it used to keep them.

**Test.** `PlantedCopy` in `tests/sim/mended_fault_test.cc`. The tester's script now ends with nothing delivered.
