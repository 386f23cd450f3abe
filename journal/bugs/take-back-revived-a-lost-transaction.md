# Taking a topic back put a transaction into force that had lost

**How it showed.** The owner of a topic that needs approvals was cut off during a transaction. A standby took over, and acknowledged another transaction with the same condition. When the first owner took the topic back, both were in force.

**Found by** a model that had not written the code, on real daemons. `ApprovalChurn` then showed that a fix in the gate alone lasts only until the next takeover, whose copy gives the late rows new seqs.

**Cause.** A takeover may not delete an approved row without an approved deletion, so the late rows stayed and became the owner's. A late deletion was likewise taken for the newest approved change.

**Fix.** An owner's rows up to its `copied_after` never count, whether they are values or records of deletions. No later takeover copies them, and no condition can name them. A key is denied only if the owner has its deletion from within its term, and a takeover deletes a row only by that rule.

**Cost.** The keys of the lost transaction stay withheld until they are published again. [That is still open](late-write-of-a-cut-off-owner.md).

**Tests.** `LateChanges` and `ApprovalChurn` in `tests/standby`.
