# `history` said that a withheld key had no value

**How it showed.** `get` refused the key and named the revocation, while `history` said that the node had no value of it.

**Found by** a review of [the fix that kept withheld values out of `history`](rollback-restored-a-withheld-value.md).

**Cause.** It took an empty list for proof. The same held for a key that an attacker may have removed, or that is older than its topic's state.

**Fix.** Before it denies a key it asks `get`, and gives that refusal if there is one.

**Cost.** One round of the sentinels, for a key that has no values.

**Test.** `test_history_does_not_deny_a_key_whose_only_value_is_withheld` in `tests/cluster/test_good_state.py`.
