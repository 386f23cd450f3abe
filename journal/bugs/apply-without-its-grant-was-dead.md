# An `apply` that had lost its grant was called dead

**How it showed.** After SIGHUP had taken the grant away, `check` was CRITICAL for good, though every order ran.

**Found by** an independent test of the connectors.

**Cause.** The refusal ended the connection, and that counted as a death.

**Fix.** The daemon counts it as stopped: at once on SIGHUP, and after a restart when it refuses the same process. It reports again when the grant returns.

**Cost.** None.

**Test.** `LostGrant` in `tests/cluster/test_apply_reports.py`.
