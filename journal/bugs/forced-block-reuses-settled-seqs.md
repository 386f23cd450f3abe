# A restored block that is forced uses settled seqs again

**Found by** a review of the promises. Q3 makes no exception for forcing, though the command and the runbook state this risk.

**How it shows.** The 27 nodes around a controller are restored from a backup at seq 1, after seqs 2 to 7 have settled. The other 37 nodes are off. The controller waits for the sentinels, and an operator runs `force-recovery --accept-risk`.
Its next order gets seq 2, and the block delivers it. Without a quorum, only the early answer acknowledges it. Once the rest is back, the controller says `forked`.

**Cause.** Forcing is the consent to do without the only nodes that know better.

**Fix.** From level 3 on, [a forced start leaves out at least 2^40 seqs](../forced-starts.md). The block still forks, and still says so, but no seq has two contents. This was known issue 90.

**Test.** `RestoredBlock.test_nor_does_it_use_one_if_it_is_forced` in `tests/cluster/test_consensus.py`.
