# `rollback` restored an older value than the previous one

**How it showed.** One value was rolled out and a second published. The log turned over, and a third was published. `rollback` exited 0 and installed the first.

**Found by** an independent test of rollouts.

**Cause.** The search fell back on the newest saved copy, although it had passed a gap in the log.

**Fix.** The search notes the last seq that it could not see. If that is after the value that it has found, or that value is an earlier owner's, `rollback` fails and names the seq. A current value that a rollout has kept needs no log, since the rollout saved the one that it replaced. One that replaced none says so in its note, which those of 0.2.0 do not.

**Cost.** More rollbacks need a seq, also where the gap hid nothing.

**Test.** `test_it_does_not_pass_over_a_value_that_the_log_has_lost` in `tests/cluster/test_rollback.py`.
