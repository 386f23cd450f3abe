# Clients could lock an operator out, or kill the daemon

**How it showed.** 256 idle subscribers locked out `publish` and `check`. Under a low limit on open files, clients took the descriptors that the log needed, and the daemon stopped.
The same run of tests found that each start left a segment behind, and that `check` was OK while a reimaged node still lacked all its state.

**Found by** an independent tester.

**Cause.** A newcomer was turned away, and no descriptors were set aside. A start always began a new segment, and `check` did not look at the state.

**Fix.** [A newcomer takes another client's place, and 112 descriptors are reserved](../clients-of-a-busy-node.md). [A start goes on in the last segment](../repair-in-place.md#no-file-for-each-start).
`check` warns while state is missing. With the tester's scripts, `check` and `publish` succeed beside 300 idle subscribers, the daemon outlives 150 clients under its lowest limit,
and 1,200 starts leave one file.

**Cost.** When all 1,024 connections are in use, a client is disconnected for each newcomer.

**Test.** `Connections` in `tests/cluster/test_crowds.py`, `RestartTest.ACrashLoopFillsSegmentsAndDoesNotLeaveOneEachTime`, and the wait for "lacks part of the state" in `tests/cluster/test_state.py`.
