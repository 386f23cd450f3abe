# `apply --deletions` missed a deletion after a revocation (partly open)

**How it showed.** A key from before a revocation's good seq was deleted, however much later, while `apply` was away. If the node then had a gap or restarted on a trimmed log, the program kept the value, and the deletion counted as applied.
The same followed any takeover by a standby that had once been revoked.

**Found by** a review of [an earlier fix](one-deletion-voided-the-good-seq.md). An independent test of standbys found the second case.

**Cause.** A node that has forgotten a deletion infers it from the key's absence. It refused to for every key that an attacker might have deleted, for ever, and in silence.

**Fix.** After a fence, `apply` lists the table's rows once, and records in `CURSOR.fences` which of its keys are still there. The attacker has deleted none of those, so the node infers their deletions.
It also does if it remembers all deletions since the good seq, or if the owner has taken its keys over since its own fence. Any other key that has gone is reported as a failure, until it is published or deleted again.

**What is left.** An `apply` that was away from before the fence until after the deletion, on a node that has forgotten it, still cannot be told. Take one history in which the attacker deleted the key, and one in which the successor did. Once the logs have turned over, every table and every file beside the cursor is the same in both.
To hand over both would run an attacker's deletion. To tell them apart, the fence would have to certify the attacker's deletions, and nodes would have to keep and repair that list like state. That takes new ballots and a level, and was not built.

**Cost.** One listing at each start, and one line for each key, on a topic that has outlasted a revocation. Three extensions of the client protocol. A key that an attacker did delete makes `check` warn once the node has forgotten that.

**Test.** `tests/cluster/test_deletions_after_a_fence.py`. `KnownIssueOfADeletionAfterAFence` in `tests/state/deletion_test.cc` shows what is left.
