# Part of an approved transaction can be published alone (open)

**How it shows.** The approvers sign a transaction of two keys. Anybody who may publish the topic, or a thief on its controller, sends one of the two with those approvals, and every node takes it.

**Found by** the design of [approvals](../approvals.md), and listed again by a model that had not written the code.

**Cause.** A signature covers one key and its value, so that a takeover can copy each key by itself, and a later change can replace one key of the two.

**Fix.** None has been built. Each signature would have to name the other changes, and the rules of validity would have to find those in the same entry. A takeover copies only the keys that are still in force, so it would need an exception that a compromised standby cannot use.

**Cost.** Each value that is served has been approved, but two that belong together may not change together. Put those into one key.

**Test.** `test_the_approvals_of_a_transaction_serve_for_no_part_of_it` in `tests/cluster/test_approvals.py` is expected to fail.
