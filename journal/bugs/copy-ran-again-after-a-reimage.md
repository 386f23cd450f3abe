# An order that had failed over ran again after a reimage, or after 65,536 others

**How it showed.** A job ran on a host, which was then reimaged. The same order came through the second controller, with its id, and ran again. A restored cursor did the same, and so did any cursor once 65,536 to 131,072 later orders with ids had run.

**Found by** a model that had not written the code, on release 0.4.0. The guide listed both cases as limits.

**Cause.** `apply` knew only the ids of the orders that its own cursor had run, and kept those by count.

**Fix.** An id is now known for as long as the node's log keeps its order.

- A generation of records that leaves memory goes into the `OrderArchive`. That is a folder of sorted files, each of which is removed once the log has trimmed all its orders.
- A cursor that begins at the present has an `IdScan` read the ids of the logged orders that it passes over into the same archive. Nobody knows whether those have run, so a copy of one is reported as interrupted, and never as a success.

The scan has a subscription of its own, without data, so it compares everything but an order's data. Values, and orders without an id, go on meanwhile. An order with an id waits for the scan, and its controller's later orders wait behind it. It also waits until the cursor has begun every source, because its first copy may be in a stream that the node has yet to fetch. At first that wait had no end, and a model that attacked the fix held a healthy controller's orders with one that was `recovering`. A stream that stood still for 5 s then counted as far as the log had it. But a third model saw that the first try could lie in the part which the node lacked, and would so run twice. Such a stream now counts only if the node has all that is settled of it, as a recovering controller does. Otherwise a new cursor's orders with an id wait until the node has caught up, and so they do beside a daemon of 0.4.0, which cannot say. `NewCursor` in `tests/cluster/test_failing_over.py` covers the one case, and `CursorFiles` the other.

We did not let the window in memory grow with the log, because a record takes over 100 bytes there. The archive keeps four.

**What is left.** A new cursor cannot know of an order that the log has trimmed. The archive holds at most 256 files, which is 16 million orders.

**Cost.** A host that was down when an order came, and then begins a new cursor, does not run that order's copy either. The first order with an id waits for the node to read its whole log once. With 102,000 orders and 200 MB of log in memory, on a busy machine, a new cursor's first order took 0.18 and 0.27 s, where release 0.4.0 took 0.02 and 0.07 s. A long log on disk was not measured.

**Test.** `sim --apply` now erases or restores a host between an order and its copy, and holds every cursor to what earlier ones have run. Without the fix, seeds 8, 13 and 15 are among those that fail. `CursorFiles` in `tests/appliers/cursor_files_test.cc` covers the archive.
