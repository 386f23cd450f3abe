# `rollback` exited 0 although nobody had confirmed it

**How it showed.** The topic's only `apply` was dead, and the bad value stayed installed. `rollback` said "in force on 0 of 0 nodes". After a renumbering, the withdrawal of an open trial likewise exited 0 at once.

**Found by** an independent test that replayed other systems' bug reports, and one of rollouts.

**Cause.** Absent nodes were left out of the count, even if that was all of them. The nodes of a trial from an earlier epoch were taken to be none.

**Fix.** If every node is absent, the coordinator lists them as unconfirmed, so the libraries see it too. The withdrawal of a trial from an earlier epoch says that it cannot be confirmed.

**Cost.** On a topic that no `apply` follows, `rollback` publishes the value and exits 1.

**Test.** `test_it_fails_if_no_apply_confirms_it` and `AfterARenumbering` in `tests/cluster/test_rollback.py`.
