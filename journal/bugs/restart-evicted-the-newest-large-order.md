# After a restart, nodes evicted the newest large order and kept older ones

**Found by** an independent test of storage and catching up.

**How it showed.** Orders A, B and C were followed by A's bytes again, a restart and D. The fourth order became a gap four seconds after it was confirmed.

**Cause.** A start ordered the files by when they were written, and dated them all an hour back. Naming a file again did not touch it.

**Fix.** Eviction goes by seq. The seq is written after the last page of the `.table` file, where earlier releases do not look, and that file's time gives the value's age. Files without a seq go first.
The record is not synced, since a start reads the newest messages from the log anyway. It is only a lower bound, so it never decides that the log has trimmed a value.

**Cost.** One write of 16 bytes for each message, at most once a second for each value.

**Test.** `test_bytes_that_were_published_again_outlast_older_orders_after_a_restart` in tests/cluster/test_value_retention.py, and `Eviction.GoesBySeqAfterARestart`.
