# A node with an old config said that an acknowledged key had never been published

**How it showed.** A node was down while a second controller was given a state topic. It came back with its old config, and `get` answered `{"found":false}` for that controller's key. If the controller was new, the node was `ready` too.

**Found by** an independent tester.

**Cause.** `get` asked only the controllers to which the node's own config gave the topic.

**Fix.** If more neighbours than may lie have entries that the node lacks, of a source that is not in its config, it is not `ready`, and `get` refuses unless it is given `--source`. It also refuses while the trees agree on an entry with a
topic that its config does not give that source. Two liars can cause neither, and nor can a controller, whose [neighbours check its topics](foreign-topic-acknowledged.md).

**Cost.** None on the wire: neighbours already sent windows for such a source.
The node needs evidence, so it still cannot know while fewer than three neighbours have the new stream.

**Test.** `test_a_node_with_an_old_config_does_not_deny_a_key_of_another_controller` in `tests/cluster/test_state.py`. A test in `test_monitoring.py` demanded that such a node's `check` said OK, and now demands the warning.
