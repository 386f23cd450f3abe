# Two restarts brought deleted keys back, and left a controller's whole state unreadable

**How it showed.** With full logs, two clean restarts of the cluster left 26 of 27 nodes `catching-up` for good. Their tables held keys that had been deleted, and so lacked the fingerprint.

**Found by** an independent test of agreement and restarts.

**Cause.** A node that starts knows of nothing that is settled, so retention copies its oldest entries to the log's end. The next start scans only that end. It replayed the copied puts, and never came to their deletions.

**Fix.** Recovery now tells the two kinds of entry apart. An entry counts for the state only if it is the newest so far, or fills a hole within the scanned end. Publish ids and large values are still shown the rest, since they do not depend on the order.
The same rule covers an old segment that is scanned because its summary is damaged, or because its trim was cut short. Copying less would have been no cure, since logs already hold such copies.

A true gap had the same effect: puts from before it were replayed, though their keys were deleted in it. A start now drops those that have no file, if that gives the fingerprint.

The bug also saved the deleted keys as files. A table that comes from the disk without its fingerprint is therefore mended in two ways. The node searches the rest of its log for deletions, a little at each step.
And it takes an answer that only removes rows from a single neighbour. The second witness guards against rows that no entry held, and removals bring none.

**Cost.** No format. A node that starts without a whole table may read that source's log once, in the background. If every node has the stale files and every log has trimmed the deletions, nothing says which keys to drop, and the runbook's remedy remains.

**Test.** `StateAtStart` in `tests/state/start_test.cc`.
