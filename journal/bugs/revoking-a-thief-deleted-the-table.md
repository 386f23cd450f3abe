# Revoking a thief deleted the approved table on every node of its trial

**How it showed.** A compromised controller had no new approval. It published the table in force once more, and put that same table on trial on all nodes, both with the approvals in the logs. The operator revoked it with the right good seq. When the lease ended, every program was told that the table was deleted, or was given an empty one.

**Found by** a model that had not written the code, on 27 daemons of release 0.4.0.

**Cause.** The second publish gave the way back a seq after the good one, so the revocation withheld it. [An earlier fix](went-back-to-a-withheld-value.md) replaces such a way back by "no value", because an attacker may have chosen it. On a topic with approvals no attacker has chosen it, and nobody has approved a deletion.

**Fix.** The undo file records whether the topic needed approvals when the trial began. Such a way back is never given up, so the canary ends with what every node outside the trial holds.
The flag is saved because the revocation may also remove the controller, together with its topic and its approvers. `apply` asks again at the revocation, since an undo file of release 0.4.0 lacks the flag. `tests/cluster/test_approved_way_back.py` covers that.

The new storm found a neighbour of this bug. The thief chooses the lease, up to a year, so its trial of an approved but unpublished table outlasted the revocation. A trial now ends as soon as `apply` learns that its controller is revoked or has lost the topic, whatever the good seq.

**Cost.** One more question to the daemon at the start of a trial. The `apply` of 0.4.0 takes an undo file with the flag for damaged. That matters only if `apply` is killed during a trial on such a topic and is then replaced by the older release, which hands over the node's value at its start.

**Test.** `toruscast-lab sim --trials`, which CI runs as `sim_trials`. Without this fix and [the next](rewritten-record-rolled-a-table-back.md), 16 of the first 40 seeds fail, and seeds 2, 4, 16 and 21 show this bug.
