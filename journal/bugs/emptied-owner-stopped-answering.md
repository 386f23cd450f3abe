# An owner without keys stopped answering once it had lost its topic

**How it showed.** Until the takeover, `get` said that no controller had the topic.

**Found by** an independent test of state topics.

**Cause.** A controller kept a topic that it had left to a standby only while it had rows, and the first owner has no term record.

**Fix.** The first owner keeps it for as long as the topic has a group.

**Cost.** It counts towards that controller's 12 topics.

**Test.** `test_an_owner_without_keys_still_answers_once_it_has_lost_the_topic` in `tests/cluster/test_conditions.py`.
