# `apply --deletions` missed a deletion after a revocation

**How it showed.** A key from before a revocation's good seq was deleted, however much later, while `apply` was away. If the node then had a gap or restarted on a trimmed log, the program kept the value, and the deletion counted as applied.
The same followed any takeover by a standby that had once been revoked.

**Found by** a review of [an earlier fix](one-deletion-voided-the-good-seq.md). An independent test of standbys found the second case.

**Cause.** A node that has forgotten a deletion infers it from the key's absence. It refused to for every key that an attacker might have deleted, for ever, and in silence.

**Fix.** After a fence, `apply` lists the table's rows once, and records in `CURSOR.fences` which of its keys are still there. The attacker has deleted none of those, so the node infers their deletions.
It also does if it remembers all deletions since the good seq, or if the owner has taken its keys over since its own fence. Any other key that has gone is reported as a failure, until it is published or deleted again.

That left an `apply` that was away from before the fence until after the deletion. Once the logs have turned over, every table is the same whether the attacker or the successor has deleted the key.
A standby that had forgotten the deletions had the same doubt. It marked all older values as not inherited, and an independent test of standbys found that `apply` then missed deletions in silence.

So from level 2 on, the fence lists the keys that were deleted after the good seq. Each sentinel reports its list, and the fence takes one that more than half agree on. The manifest's history is kept and repaired already, so every node has the list for good. Any key that has gone and is not in it was deleted by a clean controller.

| rejected | why |
|---|---|
| Each daemon saves its table's keys at the fence | A node that is away then, or is reimaged, lacks the file. |
| The successor publishes the keys that it has inherited | That takes seqs and rows for the whole table, where the attacker's deletions are usually few. |

**The limit.** A fence has no list if release 0.2.0 set it, if it is set in a stop, after `--state-of`, if most sentinels have forgotten deletions since the good seq, or if there are over 504. `apply` then reports its doubt, as above.
In those cases the two histories, in which the attacker or the successor has deleted the key, leave the node with the same table, log and manifest. No rule on that node can hand over the one deletion and withhold the other, and a wrong guess would let an attacker delete a program's value.
So the answer is a failure that names the key, which `check` and the publisher both see, and never a wrong deletion or a false success. The argument shows that no rule on the node can do without the list. That a fence may lack one is the price of a bounded manifest and bounded tombstones.

We tried to keep the list when `--state-of` raises the seq, since it then still has every deletion of the attacker's. But it also has the honest ones up to the new seq, and no seqs to tell them by.
An independent test found that a standby which had forgotten them left those keys out, and `apply` then missed their deletions in silence. So that was undone. `RaisedGoodSeq` in `tests/cluster/test_forgetful_standby.py` shows it.

**The successor's list.** That argument overlooked that the successor knows its own deletions. Where the fence has no list, the successor now publishes the short slots of the keys that it has, and of those that it has deleted, in one reserved row (`VouchedKeys`). Only a clean controller can have removed any of those since, so every node infers their deletions. Where the fence has a list, the row has the attacker's deleted keys that the successor has since published or deleted. The objection in the table above was to a row for each key.

What stays in doubt is a key that had gone before the fence, since an honest deletion from before the good seq looks like the attacker's. So do the keys past the row's 8,064, and all while the table is full. The row takes one seq and one key, and release 0.4.0 hides it like any reserved key.

**Cost.** One listing at each start, and one line for each key, on a topic that has outlasted a revocation. Three extensions of the client protocol. A key that an attacker did delete makes `check` warn once the node has forgotten that.
Ballots and fence steps have a new field, of up to 4 KiB in a step.

**Test.** `tests/cluster/test_deletions_after_a_fence.py`. `Deletion.IsNotInferredIfAnAttackerMayHaveMadeIt` in `tests/state/deletion_test.cc` shows the limit, and `RevokedOwnerWithALaterGoodSeq` tests the successor's list.
