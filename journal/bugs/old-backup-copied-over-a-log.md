# An old backup that is copied over a log is not refused

**How it shows.** A backup is copied into a data folder whose log has turned over since. The daemon starts. In the runs that showed it, its answers stayed right.

**Found by** an independent test that checked its record of clients' requests against every promise.

**Cause, by reading.** Mixed copies are recognised by a segment that is there under both its open and its closed name. Here the closed one has been trimmed. The backup's segments all lie below the first that is kept, so they are taken for leftovers of an interrupted trim.

**Open,** as known issue 42. An open segment among such leftovers could serve as the sign. It has not been shown that a power cut never leaves one, and a false refusal would keep a sound node down.

**Test.** `tests/cluster/test_copied_nodes.py`, expected to fail.
