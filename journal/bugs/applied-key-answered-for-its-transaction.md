# `applied --key` gave another key's failure

**How it showed.** A transaction set `a` and `b`. The program failed on `a`, which was then mended. `applied --topic routes --key b` said "failed" for good, though every run for `b` had succeeded.

**Found by** an independent test of the clients.

**Cause.** The command asked by the seq of the key's value, and a transaction's last seq stands for the whole.

**Fix.** The request can say that only the one message is meant. A daemon of 0.2.0 does not know that, and answers as before.

**Test.** `test_applied_for_a_key_leaves_out_the_other_keys_of_its_transaction` in `tests/cluster/test_keys.py`.
