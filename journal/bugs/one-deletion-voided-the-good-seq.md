# One deletion after the good seq lost all of a revoked controller's state

**How it showed.** A key of one topic was deleted after the good seq. The revocation's push exited 0, all keys of all topics were withheld, and the successor deleted them. A good seq from before the upgrade from 0cfc4eb ended in the same way.

**Found by** independent tests of revocations and of the operator's tools.

**Cause.** Every removal moved the node's checkpoint, so that an attacker's deletion could not pass unnoticed. A first start put the checkpoint at the log's end. And a good seq that had failed was treated as if none had been named.

**Fix.** A removal that the node has seen moves no checkpoint, and a table that is built from a whole log has the first. A good seq can still fail, after gaps or with a false stamp. Then `config push` exits 1 and says so, and the successor takes the table over with all rows withheld, so that a later seq can put them in force.

We did not make that successor seal nothing until the operator decides, since its orders would wait too. It repeats the revoked stamp until it has the table, and begins empty if the seq is withdrawn before then.

**Cost.** An attacker's deletions stand, like its replacements, and `get` and `list` say that the attacker may have removed keys. An `apply` that was away is not told of them.

**What is left.** After a gap or a start on a trimmed log, a node cannot tell the attacker's deletion of a good key from the successor's. An `apply` that was away is then told of neither, and keeps the value.
The first fix told it of both, and an independent tester had it run an attacker's deletion after one restart. It [now tells most of them apart](deletion-missed-after-a-fence.md).

That tester also found that a successor with a failed seq owned its topic in the eyes of new nodes alone, so a standby of 0.2.0 took it over empty. At level 1 such an owner now renews its term before it takes a publish.
And a takeover from it needs `--accept-risk` while all its keys wait for a good seq. That [also held up the renewal](successor-could-not-renew-its-term.md).

After a false last stamp, a successor with a named seq [publishes no state](false-stamp-blocks-the-successor.md) until the operator withdraws that seq. Checkpoints that 0.2.0 has moved stay where they are, and its sentinels still judge by the old rule.

**Test.** The first two tests of `tests/cluster/test_good_state.py`, `test_the_sentinels_keep_no_state_that_rests_on_a_stamp_after_the_good_seq` in `tests/cluster/test_revoked_state.py`, and `tests/standby/false_stamp_test.cc`.
