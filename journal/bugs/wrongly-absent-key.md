# `get` said for certain that a key had not been published, although it had

**How it showed.** A key was published before its topic became state, or before its controller was revoked. `get --json` then printed `{"found":false}`,
and the libraries returned nothing.

**Found by** a reviewer.

**Cause.** A table has only the keys from the entry at which its topic began to be kept. A missing row was taken to cover the whole stream.

**Fix.** A key is absent only if every controller has kept the topic since before its first message. Otherwise `get` refuses, and says since when the
key has not been published.

**Cost.** On a topic that was added to a running controller, and after a revocation, `get` never again says for certain that a key is absent.

**Test.** `test_a_key_from_before_its_topic_was_kept_is_not_said_to_be_absent` in `tests/cluster/test_state.py`.
