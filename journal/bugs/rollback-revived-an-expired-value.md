# `rollback` made an expired value permanent

**How it showed.** A value with an expiry of 1 s expired and was replaced. `rollback` published it with no expiry, and said nothing.

**Found by** an independent test that replayed other systems' bug reports.

**Cause.** Both the rollback and a rollout's saved copy cleared the expiry.

**Fix.** Both keep it. An expired value is restored only by its seq, without an expiry, and `history` notes that. A value with an expiry is not restored in stages, since it could expire on trial.

**Cost.** Copies that 0.2.0 has saved have lost their expiry.

**Test.** `test_it_revives_an_expired_value_only_by_its_seq` and the test after it, in `tests/cluster/test_rollback.py`.
