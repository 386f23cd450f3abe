# A transaction crashed the controller after `max_state_keys` was lowered

**How it showed.** With 20 keys and a limit of 10, a transaction that deleted one key and put another broke an invariant.

**Found by** an independent test of state topics.

**Cause.** `Notary::check` passed a transaction that adds nothing, and `Notary::admit` then judged its second message by another rule.

**Fix.** A transaction is judged once, by `fits(before, after, limit)`. A takeover had the same fault, so a lowered limit disarmed the standby. It may now keep as many keys and bytes as its donor does.

**Test.** The first two tests of `tests/cluster/test_conditions.py`.
