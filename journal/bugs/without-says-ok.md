# `check --without` said OK, and eight healthy nodes then stalled

**How it showed.** A rack was off, and eight nodes beyond it were delivering but could not be heard. The check let one more node be stopped, which they depended on.

**Found by** an independent tester.

**Cause.** Silent and lagging nodes counted as gone, and a node that is gone is never a victim.

**Fix.** The model runs a second time with only the dead and the liars gone, and adds the nodes that the list then makes stall. Neither run covers every mix of silent nodes that work and that do not, so
the verdict is at least WARNING while a node outside the list is silent.

**Cost.** That warning, and up to three runs of the model for each controller.

**Test.** `Without.*` in `tests/rollcall/findings_test.cc`.
