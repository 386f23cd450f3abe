# One crafted key made every later takeover delete its own term record

**How it showed.** A user who could publish the topic, and had no approvals, wrote a reserved key that said that the term record was deleted. Once the owner was dead, no takeover succeeded.

**Found by** a model that had not written the code, on real daemons.

**Cause.** Clients were refused only two kinds of reserved key, and the copy published whatever deletion a row of approvals named.

**Fix.** Of the reserved keys a client may write only a rollout's record and copies. A compromised controller can still write any row, so the copy also follows no record that names a reserved key, or a key that the donor has.

**Cost.** None.

**Test.** `test_a_client_can_write_no_reserved_key_but_those_of_rollouts` in `tests/cluster/test_approved_limits.py`, and `HandingOver.AThiefsRowCannotMakeTheCopyDeleteItsTermRecord` in `tests/standby`.
