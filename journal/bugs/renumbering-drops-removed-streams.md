# A node that was down for a renumbering never got a removed controller's settled orders

**How it showed.** The node came back `ready`, its subscribers saw no gap, and `apply` passed over three orders that other nodes still served.

**Found by** an independent test of the operator's tools.

**Cause.** A renumbering dropped every removed controller, so there was no stream to catch up on. Its fences, its revoked keys and a removed owner's state went too.

**Fix.** The renumbering keeps them. Their hosts may have left, so it names a node at which their trees begin: that of the first running controller, whose neighbours the procedure seeds anyway. That is a new field, and so level 2. At level 1 `init` refuses, and takes the rise in the same stop.

Three other ways were weighed, and not built. A tombstone with the last seq could only report a gap, and the offline tool does not know that seq. Refusing to end the epoch beside a dead node would break the guide's promise. Adding the controller again for one version needs no new field, but takes up to three signed changes, and 0.2.0 would still refuse its missing receipt.

**Cost.** Level 2, after which 0.2.0 does not run. A removed controller keeps its share of memory and its state files for good. After the renumbering it cannot be revoked, as before. Streams that 0.2.0 has dropped stay dropped.

**Test.** `test_a_node_that_was_down_through_two_renumberings_gets_its_orders` and `test_the_renumbering_must_raise_the_level` in `tests/cluster/test_retired_sources.py`. Once, 27 daemons of 0.2.0 were rolled forward, partly back and forward again, raised to level 2, and grown to 36 without the removed controller's host. The node that was down and a new node had its whole stream.
