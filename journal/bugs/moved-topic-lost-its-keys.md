# Moving a topic, or making a keeper a standby, deleted keys that nobody had asked to delete

**How it showed.** One of two controllers that kept a topic was made a standby, and its keys went on every node without a `drop_state_topics`.
An inventory that had lost a controller's `source` line, or had another `host`, was signed too. That removes the controller with its state, and adds an empty one with the same topics.

**Found by** an independent test of standbys, and the second case by reading the guard.

**Cause.** [The guard](left-out-line-deletes-state.md) had its own idea of what a change deletes. It took a standby for a keeper, and never looked at a controller that was removed.

**Fix.** It asks `lost_topics`, as the printed description does. A keeper that becomes a standby needs `drop_state_topics`, and a topic cannot lose its keys in the change that gives it a new keeper.
Retiring a topic or removing its controller still counts as asking for the deletion, which `config sign` prints before anything is pushed.

**Cost.** An operator who wants a topic to begin empty on another controller needs two changes.

**Test.** `test_nor_does_a_line_that_gives_the_topics_to_another_source` in `tests/cluster/test_inventory_slips.py`, and the first test of `tests/cluster/test_shared_topics.py`.
