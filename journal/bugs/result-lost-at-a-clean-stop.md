# A job that had run was `not-begun`

**How it showed.** A job ended while its daemon was paused or stopped, and `apply` was then restarted. The result never arrived.

**Found by** an independent test of the clients.

**Cause.** The cursor passed the order while its result was only in memory.

**Fix.** The write that passes an order also holds its result, until the daemon has saved that. The next `apply` reports what is left, once it has checked that the stream is the cursor's. The daemon does not count a repeated result twice.

**Cost.** A larger cursor while results are on their way, and one more write after the last. It holds at most 1,024.

**Test.** `test_a_result_outlasts_a_stop_of_apply_while_the_daemon_is_away` in `tests/cluster/test_apply_reports.py`.
