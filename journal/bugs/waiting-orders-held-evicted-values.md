# Large orders that wait in `apply` keep their room (open)

**How it shows.** The node evicts a large value at `retain_value_bytes`. If its order is waiting in `apply`, the file stays open, and its room is not freed until it has run. Up to 256 can wait.

**Found by** reading, in an independent test of the clients.

**Cause.** `apply` opens the value when it queues the order, so that an order which waits behind a slow one is not lost.

**Why it stays.** To open it only at its turn would lose that order, and stop `apply` at a gap. No fix can both keep the order and free its room.

**Test.** `tests/cluster/test_waiting_large_orders.py`, which is expected to fail.
