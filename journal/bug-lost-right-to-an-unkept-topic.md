# A node with an old config denies a key that a controller has published without keeping it

**Open.**

**How it showed.** One controller keeps a topic as state, and another publishes it without keeping it. `get` then refuses that topic at every node, and says what to mend. One node restarted with a config from before the second controller had the topic.
It said that a key of that controller had not been published.

**Found by** a review of [an earlier fix](bug-config-goes-back.md), which now covers a config that lacks the whole controller.

**Cause.** The node notices an entry with a topic that its config does not allow only as that entry arrives. Here it was in the log already. A skipped entry has the same effect. No stamp names the topic, since the controller does not keep it.

**What we considered.** None of these was built.

- To remember the topics that the log has held misses skipped entries, and would refuse for ever once a topic has been forgotten on purpose.
- To refuse such a config would break sites that use `--source` for this.
- To name all of a controller's topics in each entry would work. It changes the format of every entry, also where there is no state.

**What to do.** Give a host its newest config before you start it, and mend the config when `get` says that a controller "does not keep" a topic.

**Test.** `test_a_config_that_has_lost_a_right_to_a_topic_that_is_not_kept_denies_no_key` in `tests/cluster/test_state.py` is expected to fail.
