# A plane that is off hides slow nodes from back-pressure

This is mended above the declared rate, and **open** below it.

**Found by** an independent test of back-pressure.

**How it showed.** On 4x4x4, with the plane beside the controller off, a node of the next plane that took 3.5 times the declared rate was past retention in 6 s. So was that whole plane when it was overloaded below the declared rate.

**Cause.** A position is believed only from three trees, and fewer reach that plane.

**Fix.** The lowest recent position that any tree gives for such a node is a backstop above the declared rate, which is all that a liar could deny anyway. The node then got all 467 orders.
Below that rate the word of two trees must not hold a controller, since two liars could give it. The roll call would need spare trees.

**Cost.** Such a node is not named in the status.

**Test.** tests/sim/hidden_plane_test.cc, whose second test is expected to fail.
