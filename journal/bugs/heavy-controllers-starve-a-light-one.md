# Busy controllers of a high weight push a slow node past retention on a light one

This is **open**.

**Found by** an independent test of back-pressure.

**How it showed.** Three controllers of weight 30 sent all that was taken, and one of weight 1 sent 60 KB/s. A node that took twice the declared rate lost messages of the light one.

**Cause.** The node shares its links by weight, so it falls behind on the light source. Each busy controller's backstop looks only at its own stream, and goes on turning the logs over.

**Fix.** None has been tried. A node could hold back its position on a busy source while it lacks older entries of another. But a compromised controller's flood could then slow the honest ones, and a position that stands still is given up after 10 s.

**Test.** tests/sim/unequal_weights_test.cc, which is expected to fail.
