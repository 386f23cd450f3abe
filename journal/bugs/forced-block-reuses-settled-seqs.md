# A restored block that is forced uses settled seqs again

**Open.** It is known issue 90.

**Found by** a review of the promises. Q3 makes no exception for forcing, though the command and the runbook state this risk.

**How it shows.** The 27 nodes around a controller are restored from a backup at seq 1, after seqs 2 to 7 have settled. The other 37 nodes are off. The controller waits for the sentinels, and an operator runs `force-recovery --accept-risk`.
Its next order gets seq 2, and the block delivers it. Without a quorum, only the early answer acknowledges it. Once the rest is back, the controller says `forked`.

**Cause.** Forcing is the consent to do without the only nodes that know better.

**Why it is not fixed.** Take two histories. In one, the whole torus loses power at seq 1, and only the block comes back. The other is the one above. The block's disks and all that it hears are the same in both, so it must act alike in both.

| what it could do | what that breaks in the first history |
|---|---|
| Refuse to be forced | A controller could never restart while six sentinels are off, and the command exists for that. |
| Leave out many seqs, as after a revocation | D3 says that it goes on with its next seq. Nor does the block know how many have been used since its backup. |

The second would also hide the fork and not prevent it. The block's entries would still differ from the settled ones at the same indexes, and its readers would be told that the settled seqs had never been used.

**Test.** `RestoredBlock.test_nor_does_it_use_one_if_it_is_forced` in `tests/cluster/test_consensus.py` is expected to fail.
