# Python's `status(timeout=)` blocked for as long as the daemon was paused

**How it showed.** After 4,096 calls had timed out on a paused daemon, the next never returned. Nor did `Publisher()` or `Subscriber()`.

**Found by** an independent tester.

**Cause.** The abandoned connections filled the daemon's backlog, and `connect` had no limit.

**Fix.** It waits for `status`'s timeout, or for 5 s as in the C++ library.

**Cost.** None.

**Test.** `FullBacklog` in `tests/cluster/test_subscriptions.py`.
