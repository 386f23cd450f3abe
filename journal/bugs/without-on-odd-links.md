# With an odd number of links, `check --without` cleared an outage beside which a controller could not restart

**How it showed.** On 3x3x2 it said OK without one of the controller's neighbours. The controller then stayed `recovering` after a restart.

**Found by** an independent tester.

**Cause.** `check` took it that a restart can always do without one neighbour. With five links it needs them all.

**Fix.** `check` and the restart use one formula, `Shape::restart_quorum`.

**Cost.** None.

**Test.** `FiveLinks` in `tests/cluster/test_monitoring.py`.
