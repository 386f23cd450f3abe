# A node that was paused within retention lost large orders

**Found by** an independent test of the log and its disks.

**How it showed.** Orders of 1 MB came at 1 MB/s, and `retain_value_bytes` held 30 of them. After a pause of 20 s a node lost two or three, although none had been evicted when it resumed.

**Cause.** A value's 20 s count from when the node has stored it. So the oldest missing values waited for room behind those that had just been fetched, and behind newer offers, until the neighbours had evicted them.

**Fix.** A value that a message names does not wait for the limit, and holds no offer back. Missed orders leave their turns on the links to the oldest.
A compromised controller could use that to pass the limit, so its values do wait once it alone has over four, and over twice the limit.

**Cost.** A node that catches up [passes the limit](large-values-passed-their-limit.md) until it has had the values for 20 s. In the tester's case it had up to 48 values for 30, in a run before the oldest went first.

**Test.** `MakingRoom.AMissedOrderDoesNotWaitBehindThoseThatWereJustFetched` and `MakingRoom.ValuesThatWereNeverOfferedNeitherFillADiskNorHoldOthersBack`.
