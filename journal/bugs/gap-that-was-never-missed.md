# A subscriber that had missed nothing was told of a gap

**How it showed.** A `ReconnectingSubscriber` had no message of its own for one retention. When its daemon restarted, it was told that it had missed other nodes' orders.

**Found by** an independent test of the connectors and the C++ client.

**Cause.** Its place moved only with a delivery, so it resumed where the log had long been trimmed.

**Fix.** It asks for Progress frames, and resumes after all that its daemon has passed. It counts gaps itself, so that one is told once, and still shows on the next delivery after a restart.
The daemon holds idle reports back from a subscriber that is not reading, so that they leave the socket's room to its deliveries.

**Cost.** One more frame for each delivery. In Python a delivery took 3.9 to 4.5 µs of CPU, against 3.5 to 3.8, in three alternating runs of 50,000 on a shared machine. A plain `Subscriber` was at first spared those frames, and [had the same bug](resumed-subscriber-told-of-a-gap.md).

**Test.** `test_other_nodes_orders_that_it_has_passed_are_no_gap_once_they_are_trimmed` and the case after it, in `tests/cluster/test_resubscribing.py`, for C++ and Python.
