# Growing the torus by the documented steps left a controller `recovering`

**How it showed.** From 3x3x3 to 4x4x4, with no fault, no node became `ready` until a neighbour was seeded by hand.

**Found by** an independent tester.

**Cause.** The runbook forbade `first-boot` in a cluster that has run, so the three new hosts beside a controller counted as lost disks.

**Fix.** The bug was in the steps. [They](../../docs/guide/renumbering.md) now run `first-boot` on the new hosts, before the new epoch starts. That record is true of them, and the config guards the old epoch's end.
The daemon is unchanged: it cannot tell a new host from a wiped one, so without that step the controller still waits, and says why.

**Cost.** One more step.

**Test.** `test_growing_the_torus` in `tests/cluster/test_site.py` follows the steps. It fails if that one is left out.
