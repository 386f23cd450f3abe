# The retry of a transaction was refused if its keys came in another order

**How it showed.** One Python program, run twice, deleted a set of keys under one id. The second run was *refused*, and was advised to use another id, which would have applied the transaction twice.

**Found by** an independent test of state topics.

**Cause.** The content's hash covered the request's bytes, and a set's order differs between processes.

**Fix.** From level 2 on, the controller sorts the keys and the conditions before it hashes them. It also accepts the hash of the bytes as they came, which is what 0.2.0 has stored.
Sorting in the clients would have missed other languages, and changed which key gets which seq. Conditions still count, and the refusal now says so.

**Cost.** The bug stays until the cluster has risen to level 2. A first version sorted at once, and an independent test showed that a controller which went back to 0.2.0 then refused even an identical retry.

**Test.** `tests/wire/content_hash_test.cc`, and `test_a_transaction_is_the_same_whatever_the_order_of_its_keys` in `tests/cluster/test_publish_inputs.py`.
