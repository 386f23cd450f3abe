# A state topic that was forgotten as `init` advised left no node ready

**How it showed.** A state topic was deleted from the inventory after its messages had been trimmed. `init` refused, and advised `--forget` "once no log holds them". After that roll every node stayed `catching-up`.

**Found by** an independent tester.

**Cause.** State outlives the logs. The controller kept the topic's keys, as it must for a config that may be old, and every node saw keys of a topic that its config did not allow.

**Fix.** `init` refuses to take a state topic from a controller that stays, even with `--forget`, and says to retire it first.

**Cost.** One more roll. `init` knows only the last config, so it does not notice a topic that left `state_topics` earlier without being dropped. `status` names the remedy for that.

**Test.** `test_a_state_topic_cannot_be_forgotten_before_it_is_retired` in `tests/cluster/test_site.py`.
