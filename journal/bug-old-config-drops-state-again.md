# A config from the time that a topic was dropped erased its state again, after it had been put back

**How it showed.** In a test, a topic was dropped, made state again, and published. The controller then started with the config of the drop, as after a restore from a backup, and every node deleted the new keys.

**Found by** an independent tester, by reading.

**Cause.** `drop_state_topics` did not say which time as state it was meant to end.

**Fix.** `drop_state_at_entry` says so, and a topic that has been kept only since a later entry stays. A topic that has been kept from entry 1 cannot have been dropped before, and does not need it.

We also looked at the opposite case, an old config that makes a dropped topic state again. No old value came back, in `get` or in `apply`: the topic is kept only from that start on.

**Cost.** One more setting, to drop a topic that was added later. `init` and the daemon say so when it is missing. `retired_topics` has no such guard, so do not bring a retired topic back under its old name.

**Test.** `test_a_config_from_an_earlier_drop_does_not_drop_the_topic_again` in `tests/cluster/test_state.py`.

**Still open.** `test_a_config_from_its_retirement_does_not_drop_a_topic_that_was_brought_back` shows the case of `retired_topics`, and is expected to fail. The config of a retirement's first step has no `last_seq`,
so it is the same as that of a second retirement. To keep the topic in doubt would let `apply` replay the values of a topic that really is retired.
