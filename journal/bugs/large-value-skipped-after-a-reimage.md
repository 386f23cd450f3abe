# A subscriber passed over a large value that its reimaged node was about to fetch

**How it showed.** A busy `ReconnectingSubscriber` read a delivery after its daemon had come back on an empty disk. It told of a gap, and never got the value.

**Found by** an independent test of the connectors and the C++ client.

**Cause.** A value is opened on a second connection. That reached the new daemon, whose refusal was taken for the word of the one that had sent the delivery.

**Fix.** A refusal is a gap only if the subscription's own connection is still up afterwards. Otherwise the connection counts as lost, and the subscriber resumes before that message.

**Cost.** One system call for each refused value.

**Test.** `test_a_large_value_that_a_reimaged_node_has_yet_to_fetch_is_no_gap` in `tests/cluster/test_resubscribing.py`, for C++ and Python.
