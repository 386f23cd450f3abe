# An ended job was not saved while `apply` waited within another wait

**How it showed.** An `apply` had a state topic and large orders. Beside a paused daemon it saved no ended job and ignored SIGTERM, so the job ran again after a kill.

**Found by** an independent test of the clients.

**Cause.** [A slow answer about state](slow-state-held-up-orders.md) lets `apply` read orders, and opening a large one is itself a wait. That one had no chore.

**Fix.** It minds the runs, as every other wait does.

**Cost.** None.

**Test.** `test_a_job_ends_while_a_large_order_is_opened_during_such_a_wait` in `tests/cluster/test_slow_answers.py`.
