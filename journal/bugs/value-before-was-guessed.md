# `rollback` and a canary each guessed the value before

**How it showed.** A key had a value, then a large one that was evicted, then a deletion, and then its first rollout. `rollback` exited 0 and installed the first value.
And a canary's `apply` was restarted after a deletion that its program had not been told of. The next failed trial left the program with an empty value, in place of the one that it held.

**Found by** an independent test of rollouts.

**Cause.** Both took the lack of evidence for evidence. `rollback` assumed that a rollout had saved the value before it, unless a note said otherwise, and a first rollout wrote no such note. `find_way_back` took "none" whenever it could not name the value of a deleted key.

**Fix.** The value before is one that a record names by its seq, or that an unbroken log shows. Anything else is refused. The rollout's record now keeps the two seqs of its last replacement, also through failed trials and a takeover. The note and the canary's exception are gone.
A second independent test found one more guess: 0cfc4eb kept no list of keys, so a value of its time that had expired counted as none. Such a key is now listed, with an unknown value.

**Cost.** 21 bytes in the record, as an extension that 0.2.0 passes over. If a command or a standby of 0.2.0 rewrites the record without keeping a value, and the log turns over, `rollback` needs a seq.
A deleted key whose program was not told needs one plain `publish` before a rollout, once `apply` has restarted or the value has left the history.

**Test.** `test_nor_over_an_evicted_one_that_was_deleted_before_the_first_rollout` in `tests/cluster/test_rollback.py`, and `test_it_does_not_guess_whether_that_has_outlasted_a_restart` in `test_held_value.py`.
