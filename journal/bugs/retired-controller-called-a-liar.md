# `torus` called a controller that was being retired a liar

**How it showed.** During `init --forget`, the neighbours that were rolled before the controller reported bad frames from it for five minutes.

**Found by** an independent tester.

**Cause.** A controller's frames counted as bad on a port that had no controller in this node's config.

**Fix.** They are ignored there, as are other frames about a source that the node does not know. They still cost their sender its share of work.

**Cost.** A liar that only poses as a controller is no longer named. Its frames have no effect.

**Test.** `test_a_node_whose_config_lacks_a_controller_is_shown_and_blames_nobody` in `tests/cluster/test_monitoring.py`.
