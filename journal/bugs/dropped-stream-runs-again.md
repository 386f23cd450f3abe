# A dropped stream's orders ran again after a seeding or a restore

**How it showed.** After a renumbering had dropped a controller, its orders ran again on a reimaged host that was seeded, and on one whose data folder went back to a backup.

**Found by** a later independent test of the operator's tools.

**Cause.** `apply` took a stream that only the log knew for a new source. And it took a shorter copy for another stream, since that never caught up.

**Fix.** Such a stream begins at its end, and is never judged by its length. [Level 2](renumbering-drops-removed-streams.md) drops no more streams.

**Cost.** None.

**Test.** `tests/cluster/test_dropped_streams.py`.
