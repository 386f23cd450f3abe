# Large orders that waited in `apply` kept the node's room

**How it showed.** The node evicted a large value at `retain_value_bytes`. If its order was waiting in `apply`, the file stayed open, and its room was not freed until it had run. Up to 256 can wait.

**Found by** reading, in an independent test of the clients.

**Cause.** `apply` opens the value when it queues the order, so that an order which waits behind a slow one is not lost.

**Fix.** `apply` [copies such a value](waiting-large-job-was-lost.md) beside its cursor. Once the node has deleted its own file, `apply` closes that within a second, and keeps the copy.

**What is left.** The bytes must be somewhere. They now count against the limits of `CURSOR.waiting`, and an order that does not fit there still keeps the node's file.

**Test.** `tests/cluster/test_waiting_large_orders.py`.
