# `publish --wait all` confirmed a node that had other bytes for that seq

**How it showed.** After a revocation one node had delivered past the fence. The clean controller used that seq again, and the command said "27 of 27".

**Found by** an independent tester.

**Cause.** The roll call compared only seqs.

**Fix.** A report also names the generation of the node's newest entry, and counts only if that is the caller's. Asking the node whether it is past the fence
would have missed one that has not been given the fence.

**Cost.** A report has 31 bytes, and had 30. That takes the bound on a controller's memory to 63.97 MiB.

**Test.** `PastTheFence` in `tests/cluster/test_revocation.py`.
