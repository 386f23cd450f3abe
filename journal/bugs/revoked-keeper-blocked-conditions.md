# No controller took `--if KEY=0` once a topic's oldest keeper was revoked

**How it showed.** The healthy keeper refused the condition, and told the user to send it to the revoked one.

**Found by** an independent test of [the fix that let only the oldest keeper take it](two-keepers-both-took-the-lock.md).

**Cause.** A revoked controller keeps its topics in the manifest, and so stayed the oldest.

**Fix.** It gives the role up at its fence. Until then its entries may be under way, so the condition waits.
Its successor counts as a new keeper. If it regained the role, it could meet a condition while the other keeper, on the version before, met the same one.

The last entries before a fence may never have settled. So a keeper also waits until it has logged them, if a good seq may put them in force.

A younger keeper [still refuses a bare `KEY=0`](younger-keeper-refuses-absence.md).

**Cost.** After a revocation, a bare `KEY=0` stays with the other keeper.

**Test.** `test_the_next_keeper_finds_keys_absent_once_the_oldest_is_revoked_and_its_successor_does_not` in `tests/cluster/test_shared_topics.py`.
