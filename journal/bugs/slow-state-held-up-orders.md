# A slow answer about state held up orders, and a request to stop

**How it showed.** While `apply` waited for a listing of keys or for a value, no order started. Beside a paused daemon it obeyed SIGTERM only when that request had timed out, after 30 s.

**Found by** a review of `apply`'s loop, and an independent test of the clients.

**Cause.** `apply` has one thread. [Its waits](ended-job-unsaved-beside-a-paused-daemon.md) finished runs, but started none. A wait's limit was set when it began, so a later signal could not shorten it.

**Fix.** Once a question about state has taken 100 ms, its wait also reads and starts orders. Whatever would change the plan, such as a gap, is left until the wait has ended. Every wait ends 1 s after a request to stop.

An order for every node still waits for a state value whose turn has come before it, which the daemon bounds at 3 s. To give that turn up would starve a large value, which takes long to open. Nor can it be opened ahead of its turn, since it must be [checked just before its run](waiting-order-ran-damaged.md). Beside a value of 256 MiB, on nine nodes that shared four cores, the slowest order took 0.41 s in one run.

**Cost.** During such a wait, orders are looked at every 20 ms.

**Test.** The first three of `tests/cluster/test_slow_answers.py`.
