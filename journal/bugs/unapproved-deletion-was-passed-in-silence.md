# A deletion from before approvals were required was passed over in silence

**How it showed.** A key was deleted while `apply` was stopped, and the topic then began to need approvals. The program kept the key, and `apply` said that it was well.

**Found by** a model that had not written the code, on real daemons.

**Cause.** The node answered for a deletion without approvals as it does for a key that was dropped with its topic.

**Fix.** It answers with the doubt that it already gave for an attacker's deletion, if the client holds the key. `apply` then reports a failure until the key is deleted or published with approvals.

**Test.** `tests/cluster/test_approved_readers.py`.
