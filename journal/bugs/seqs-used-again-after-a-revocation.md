# After a revocation, a seq that some node had delivered was used again for other bytes

**How it showed.** A compromised controller and one accomplice can have up to two nodes deliver past the fence. The clean controller went on with the seq after the fence.

**Found by** a review of the documented limits.

**Cause.** The fence cannot be moved to take in what only two nodes name: they may lie, and may name rivals. And each entry had to continue the seqs of the one before.

**Fix.** The first entry of a new generation may leave seqs out, and `unused_seqs_after_fence` says how many. It is 100,000 by default, for each generation since the entry before.
Three honest acceptors had staged whatever a healthy node has delivered, at most 512 entries past their logs, and an entry has fewer than 68 messages. That is 34,816 seqs.

At first the default was 0, because of the gap, and the promise held only if the operator followed a step in the runbook. Now the operator must act to give the protection up, and `key fence` refuses
an inventory that still does so from an earlier revocation.

A successor chooses how many seqs it leaves out. So one that is compromised in turn, before three nodes have delivered its first entry, could choose those of the next successor. If you must revoke twice at the same entry,
raise the setting by a secret amount.

**Cost.** A revocation leaves a gap, at which `apply` on any ordered topic stops on every node until it is given `--accept-gaps`. An operator who has heard from every node can avoid that.

**Test.** `PastTheFence` in `tests/cluster/test_revocation.py`.
