# A returning node gave its subscribers a revoked controller's state

**How it showed.** A node was off during a revocation. A subscriber that connected as it started got the attacker's table from its log, while `get` refused.

**Found by** a model that had not written the code, on real daemons.

**Cause.** Subscriptions judged by the manifest on the node's disk, and did not ask whether that was the newest.

**Fix.** After a start, a subscription stops at a value of a state topic until a quorum has confirmed the node's manifest. `apply` does not wait there, since it reads values from the table.

**Cost.** On a node that starts without a quorum, a subscriber that takes a state topic gets none of its values, nor the later messages of that source. A node that keeps running while it is cut off still judges by the manifest that it has. To wait there too would stop every subscriber of state whenever the quorum is late.

**Test.** `test_a_node_with_a_disk_from_before_the_revocation_gives_its_subscriber_none_of_it` in `tests/cluster/test_revoked_state.py`.
