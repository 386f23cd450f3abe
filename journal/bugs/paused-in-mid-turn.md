# A controller that was paused in the middle of a turn admitted a publish under an old version

**Found by** the test of a controller that sleeps through a change, which failed once on a loaded machine.

**How it showed.** The change had made a topic state. The publish was acknowledged as an order, and `get` did not have it.

**Cause.** By reading, the daemon judged whether its version was current by the time at which its turn had begun, which was before the pause.

**Fix.** It reads the clock for that, as it does for every answer about readiness.

**Cost.** One more reading of the clocks for each publish.

**Test.** That case in `tests/cluster/test_live_changes.py`. It meets the moment only by chance.
