# Giving up an order that the log had lost used up the next

**How it showed.** `apply --count 1 --accept-gaps -- false` passed the gap that held the failed order, and then ran `false` on a good one.

**Found by** an independent test of the clients.

**Cause.** A failed order counted towards `--count` if it ran or had expired, but not if it went in a gap.

**Fix.** It counts once it is no longer due, for whatever reason.

**Cost.** None.

**Test.** `GivingUp` in `tests/cluster/test_apply_jobs.py`.
