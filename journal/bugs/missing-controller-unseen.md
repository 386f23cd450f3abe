# `check --torus` said OK, although a node's config lacked a controller

**How it showed.** A node was left out when a controller was added. It missed that stream, and the older controllers called all nodes well.

**Found by** a review.

**Cause.** A node is `ready` for the sources that it knows of, and its report did not say which those are.

**Fix.** The report carries a checksum of the node's controllers, in place of a lag that nothing read. `torus` and `check --torus` name each node whose checksum is not the caller's.

The node itself [now notices too](old-config-denies-a-key.md).

**Cost.** The report's format has changed, within the same new version of the link protocol. `check --torus` warns while a controller is being added or forgotten. The checksum is one byte: one controller more or fewer
always shows, but about one in 256 larger differences does not.

**Test.** `test_a_node_whose_config_lacks_a_controller_is_shown_and_blames_nobody` in `tests/cluster/test_monitoring.py`.
