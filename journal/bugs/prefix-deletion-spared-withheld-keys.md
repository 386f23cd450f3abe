# `delete --prefix` exited 0, and left the attacker's keys in every program

**How it showed.** After a revocation with a good seq, the command deleted only the good keys of the prefix.

**Found by** a model that had not written the code, on real daemons.

**Cause.** It asked `list` for the keys, which leaves out those that are withheld, and it dropped that answer's warning.

**Fix.** It asks the daemon to name the withheld keys too, by an extension of ReadKeys, and prints any warning. On a topic that needs approvals, withheld keys without an approved deletion go last, so the command deletes the others and then fails.

**Cost.** Beside a daemon of release 0.4.0 it still leaves those keys, and warns.

**Test.** `tests/cluster/test_withheld_keys.py`, and `test_a_withheld_key_without_approvals_fails_that_command_but_holds_up_no_other` in `tests/cluster/test_approved_limits.py`.
