# A stranded entry failed the health check of sound nodes

**How it showed.** When [an entry is stranded](plane-strands-an-entry.md) on a few sentinels, the nodes that three trees reach are stuck on it and not ready. `check --ignore-stalled-streams` was CRITICAL there, so Slurm's health check would fail them for one controller's trouble.

**Found by** a model that had not written the code, by reading. It then showed on 27 daemons.

**Cause.** The option excused a stuck stream only on a node that was ready on it.

**Fix.** The status calls a source `stranded` if the node is stuck on it and hears a quorum, and no quorum has claimed the entry. The option excuses that too, and the node then warns that it is catching up. A node that is stuck on what a quorum has stays CRITICAL.

**Cost.** None. The entry is still stranded.

**Test.** `test_an_entry_that_only_a_few_sentinels_have_takes_no_other_node_out_of_service` in `tests/cluster/test_stalled_stream.py`.
