# A controller that came back with an old config erased a state topic on every node

**How it showed.** A controller was restored from a backup that was made before `policy` became a state topic. One start stamped the shorter list,
and every node deleted that topic's files. No log had the messages any more.

**Found by** an independent tester.

**Cause.** The absence of a topic from `state_topics` was taken for an order to drop it.

**Fix.** A controller keeps every topic that has keys, unless the config names the topic in `drop_state_topics` or `retired_topics`.

**Cost.** One more setting. Taking a topic out of `state_topics` no longer frees its keys by itself. A backup that was made while the config
dropped the topic by name would still drop it again, so remove that line afterwards.

**Test.** `Notary.KeepsATopicThatAnOlderConfigDoesNotName`, and `test_a_controller_with_an_older_config_drops_no_topic` in `tests/cluster/test_state.py`.
