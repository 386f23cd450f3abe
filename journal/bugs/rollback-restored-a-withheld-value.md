# `rollback` installed a revoked controller's forged value

**How it showed.** After a revocation and one clean publish, `history --show` printed the attacker's value, and `rollback` published it under the successor's key.

**Found by** an independent test of rollouts.

**Cause.** The client took every state message in the log for a value of the key. Only `get` asked whether one was withheld.

**Fix.** The daemon judges each state message that it delivers by `state::is_in_force`, and marks those that are not. `history` and `rollback` pass over them. A seq of an earlier term of the owner is refused too, as it was left out of the list.

**Cost.** One flag in the client protocol, which older clients ignore. It takes both the new command and the new daemon. Subscribers still get every message up to the fence.

**Test.** `test_history_and_rollback_hand_over_no_withheld_value` in `tests/cluster/test_good_state.py`.
