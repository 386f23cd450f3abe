# A node whose config had gone back denied keys that were in its own log

**How it showed.** A node had all of a quiet controller's stream, and restarted with a config from before that controller was added. It was `ready`, said that an acknowledged key had not been published, and gave
another controller's value for a key that both had.

**Found by** an independent tester.

**Cause.** [A neighbour's stream counted as evidence](old-config-denies-a-key.md) of an old config only if it went further than this node's log. Otherwise a source that had been deleted on purpose would have looked the same.

**Fix.** The config names the sources that were deleted, and any other unknown source is evidence even if this log has all of it, unless it has sent no message, or no controller has ever kept state. That also ends the refusals of nodes that were behind on a deleted source while it was being rolled out of the configs.

At first only the unknown source's own state counted. A review found that it may publish a topic that another controller keeps, for which the right config refuses.

**Cost.** `init` writes a `[[forgotten]]` table for each such source. Configs that are written by hand need it too if any controller has ever kept state, or their nodes are not `ready` until their neighbours have been rolled.

**Test.** `test_a_config_that_goes_back_denies_no_key_unless_it_says_that_the_source_is_forgotten` and `WithoutStateTest` in `tests/cluster/test_state.py`.
