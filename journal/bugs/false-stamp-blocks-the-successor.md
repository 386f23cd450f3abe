# After a false stamp and a named good seq, no node was ready and the successor refused its topics

**How it showed.** A compromised controller left one false stamp, and was revoked with a good seq. `config push` said that the seq had not held. Once the successor ran, every node stayed `catching-up`, and the successor refused every topic that the stamp named.

**Found by** an independent test of revocations. It came with [an earlier fix](one-deletion-voided-the-good-seq.md): under 0.2.0 such a successor began empty.

**Cause.** A successor whose good seq has failed repeats the revoked stamp until it has that table, so that it deletes no key. No node can ever have the table of a false stamp.

**Fix.** Once the successor has begun, a node is ready without that table. All of it is withheld, so no answer rests on it.

**Cost.** While a failed good seq stands and the successor lacks the table, a reimaged node can be ready before it has the withheld keys.

**What is left.** The successor refuses the stamp's topics until the operator withdraws the seq with `--state-of`. Those may include its ordered topics.
It cannot tell a false stamp from a true one whose table has not reached it yet, and beginning empty after a timeout would delete good keys. The sentinels could tell, but their certificate says only that the seq has not held.
A second bit there would close this, and takes a new level. That has not been tried.

**Test.** `tests/cluster/test_false_stamp.py`. Its second test shows what is left, and is expected to fail.
