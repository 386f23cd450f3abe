# `check` was OK while a job held up everything

**How it showed.** An order for all nodes had the key of a hung job, or hung jobs filled `--jobs`. Later orders and state waited, and `check` exited 0.

**Found by** an independent test of the clients.

**Cause.** A job was reported as holding up others only when `apply` was about to exit.

**Fix.** That is now derived from the queue in every turn: a job holds up others while an order waits for its key or for a slot. For a slot only the newest job counts, so a queue that moves is not stuck.

**Cost.** A site that queues long jobs on purpose must raise `--stuck-after`.

**Test.** `Health` in `tests/cluster/test_apply_reports.py`.
