# Keys that an attacker's stamp had taken away passed for deleted

**How it showed.** One stamp left a topic out, and the next kept it from its old entry again, without rows. After the revocation a node would have told `apply --deletions` that all its keys were deleted.

**Found by** reading, for [the fence's list of deletions](deletion-missed-after-a-fence.md).

**Cause.** A node infers a deletion from a key's absence if it has forgotten none since the good seq. Rows that go with their topic leave no trace.

**Fix.** A table notes keys as missed when a topic comes back from before the rows that it has lost. Its sentinel then reports no list, and `apply` reports a doubt. A node that restarts between the two stamps may not notice.

**Cost.** One index for each topic that has lost rows.

**Test.** `IsNotInferredOfKeysThatAnAttackersStampHasTakenAway` in `tests/state/deletion_test.cc`.
