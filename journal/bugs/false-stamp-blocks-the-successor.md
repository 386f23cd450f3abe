# After a false stamp and a named good seq, no node was ready and the successor refused its topics

**How it showed.** A compromised controller left one false stamp, and was revoked with a good seq. `config push` said that the seq had not held. Once the successor ran, every node stayed `catching-up`, and the successor refused every topic that the stamp named.

**Found by** an independent test of revocations. It came with [an earlier fix](one-deletion-voided-the-good-seq.md): under 0.2.0 such a successor began empty.

**Cause.** A successor whose good seq has failed repeats the revoked stamp until it has that table, so that it deletes no key. No node can ever have the table of a false stamp.

**Fix.** Once the successor has begun, a node is ready without that table. All of it is withheld, so no answer rests on it.

The successor still refused the stamp's topics. It cannot tell a false stamp from a true one whose table has not reached it yet, and beginning empty after a timeout would delete good keys.
A sentinel that has built its table from the entries can tell. So from level 2 on, the fence records that more than half of them have found the stamp false. The successor then begins empty, and `config push` says so. No seq could have put those keys back into force, since `good-state` gives no receipt for a false stamp.

**Cost.** While a failed good seq stands and the successor lacks the table, a reimaged node can be ready before it has the withheld keys. Ballots and fence steps have a new field.

After a restart a sentinel could not tell a false stamp from lost files, and so no fence recorded it. Each node now [saves its finding](one-controller-kept-all-unready.md).

**What is left.** The operator must still withdraw the seq with `--state-of` if most sentinels have had a gap since the good seq. No node then knows whether the stamp is false, and a wrong guess would delete the last copy of good keys.

**Test.** `tests/cluster/test_false_stamp.py`, and `FalseStamp` in `tests/standby`.
