# After a revocation, a seq that some node had delivered was used again for other bytes

**How it showed.** A compromised controller and one accomplice can have up to two nodes deliver past the fence. The clean controller went on with the seq after the fence.

**Found by** a review of the documented limits.

**Cause.** The fence cannot be moved to take in what only two nodes name: they may lie, and may name rivals. And each entry had to continue the seqs of the one before.

**Fix.** The first entry of a new generation may leave seqs out, and `unused_seqs_after_fence` says how many. The runbook asks for 100,000 unless every node is known not to be past the fence.
Three honest acceptors had staged whatever a healthy node has delivered, at most 512 entries past their logs, and an entry has fewer than 68 messages. That is 34,816 seqs.

We did not make every revocation skip. The seqs that are left out are a gap, at which `apply` stops on every node, and that is a high price when no node has forked.
So the promise holds only if the operator follows that step.

**Cost.** That gap, when the setting is used.

**Test.** `PastTheFence` in `tests/cluster/test_revocation.py`.
