# Waiting orders were lost once the log had dropped them

**How it showed.** A job that waited for longer than retention lay in a gap if `apply` was restarted, or if over 4 MiB of orders waited. After a restart, a job also failed with 69 if one of its prerequisites had succeeded over 4,600 orders ago.

**Found by** a model that had not written the code, which read the guide against its promises.

**Cause.** `apply` kept waiting orders, and how far each wait had come, only in memory.

**Fix.** It copies an order to a file beside the cursor when that has waited for a second or two, when its data must leave the memory, and at a stop. A second file lists the orders in its `after` that have succeeded. The cursor lists the order as unfinished, and the file is read only where the log has a gap and the stream is proven to be the cursor's.

The files are not synced, since the log still has an order when its file is written. Each has a checksum that covers the cursor's secret. One file for all orders lost, because it would need compaction, and a large value must be a file of its own anyway.

A second model found two faults in the first version. It copied large values at once and spared only 64 MiB, so on a shared disk the daemon refused later values. A large value is now copied once the node has deleted it, and the copies take a quarter of the free room at most. It also threw a saved order away under `--accept-gaps`, if the log had turned over during the stop.

**Cost.** Up to 4 GiB beside the cursor. `apply` starts nothing while it copies a large value. An `apply` that is away for longer than retention still has a gap, and runs its saved orders only with `--accept-gaps`.

**Test.** `TrimmedJobs` in `tests/cluster/test_waits_across_restarts.py`.
