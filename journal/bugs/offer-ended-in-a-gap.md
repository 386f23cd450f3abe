# The pieces of an offer that had ended in a gap stayed on the disk

**Found by** an independent test of the log and its disks.

**How it showed.** A node was paused while an order was offered, until the logs had turned over. It still had the unfinished file 35 s after it was ready.

**Cause.** Only a later entry ended an offer, and the node had skipped that one.

**Fix.** A controller repeats its offers every 2 s. So those from before a gap lapse if they are not repeated within 20 s, unless the log has staged entries or open holes of that source, which may name them.

**Cost.** State that was named in the gap is fetched again if the node takes longer than that to learn of it.

**Test.** tests/cluster/test_value_leftovers.py.
