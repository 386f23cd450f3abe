# A full disk stopped the daemon, and could keep it from starting

**Found by** models that had not written the code. The random tests below were written for it.

**How it showed.** Another program filled the disk. The daemon exited, so it relayed nothing, and a start failed unless old segments could be deleted. The warning of a small disk came and went only when the node wrote state or began a segment. A subscriber got a gap for a large order that came while the disk was full, although the node fetched it later.

**Cause.** A lack of room counted as a failure of the disk. The free space was measured only beside the node's own files. And a reader took any refusal of a value for final.

**Fix.** [The node waits for room, and makes what it can.](../waiting-for-room.md) `status`, `check` and the metric `disk_full` say so. The disk is measured every 2 s. Readers wait for a large order while the disk has less free than the log's margin, until there is room or the operator runs `skip-gap`.

Another model then found that a small disk may never have that margin free, so one oversized order held its readers for good. They now wait only if the value would fit without other programs' files.

**Cost.** That page lists it.

**Test.** `cluster/full_disk`, on a tmpfs for each daemon; `FilledDisks` and `FullDisks` in the simulator, all of whose seeds now fail if a node stops for lack of room; and `FilledDisk` for the log alone, with power cuts.
