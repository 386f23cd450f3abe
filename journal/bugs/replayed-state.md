# `apply` installed an old value of state after the newest

**How it showed.** A key had moved from one controller to another, and the first began to retire the topic. A node that booted before its
turn in the roll replayed that controller's withdrawn tables over the current one. Taking a topic out of `state_topics` had the same effect.
Apart from that, `apply --source 0` replayed another controller's replaced values, if controller 0 did not publish that topic.

**Found by** two independent testers.

**Cause.** `apply` went by the newest stamp. Once that no longer named the topic, the topic's whole history counted as ordered.
With `--source` it did not look at the other controllers' stamps at all.

**Fix.** A stamp goes on naming a topic that has been dropped, with the last seq of its time as state, and `apply` passes over everything
up to there. A retired topic is marked as such, and `get` and `apply` leave that controller out at once, whatever the node's config says.
`--source` is applied only after every controller's mode is known.

It would be simpler to ignore a topic's ordered messages whenever any controller keeps it. But an ordered topic would then have to wait
until the node had caught up with every controller that may publish it.

**Cost.** A controller that has ever kept state has a stamp in each entry for good. `status --json` has `dropped` under `kept`.

**Test.** `test_a_topic_that_is_being_retired_is_not_replayed`, `test_a_topic_that_is_no_longer_kept_is_ordered_only_from_then_on` and
`test_with_a_source_it_replays_no_state_of_another_controller` in `tests/cluster/test_apply.py`, and `Notary.NamesTheTopicsThatItNoLongerKeeps`.
