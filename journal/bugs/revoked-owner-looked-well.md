# A revoked controller's topic looked well

**How it showed.** The host had been reinstalled without a signing key. `check --torus` said that all was well, while the topic could be neither read nor changed.

**Found by** a model that had not written the code, on real daemons.

**Cause.** An owner counted as up whenever its node answered.

**Fix.** `status` says which sources are revoked and have no successor, and those own nothing.

**Test.** `test_its_topic_has_no_owner_while_its_host_runs_without_a_successor` in `tests/cluster/test_after_a_revocation.py`.
