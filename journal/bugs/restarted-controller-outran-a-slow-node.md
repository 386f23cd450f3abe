# A controller's restart pushed a slow node past retention

**Found by** an independent test of back-pressure.

**How it showed.** Orders of 2 KB before the restart were followed by orders of 60 KB. A node that took 3.5 times the declared rate lost messages.

**Cause.** The backlog from before the start was priced at the size of the new messages, so the node was allowed 30 shares.

**Fix.** That backlog counts for one share, or for as much as so many messages can hold if that is less.

**Cost.** A node that lacks far more than a share at a controller's start earns it little room until it has caught up.

**Test.** `Backstop.HoldsIfTheMessagesAreLargerAfterTheControllersRestart` in tests/rollcall/backstop_test.cc.
