# After a renumbering, nodes were `ready` without the old epoch's last messages, and `get` gave replaced values

**How it showed.** A torus was doubled, and its controllers were put into the new half, which started first. 25 nodes said `ready`, and that a key had never been published.
With a half that had been off during the draining, 26 nodes gave a value that had been replaced.

**Found by** an independent tester.

**Cause.** Only the controller read `resume_after`. Its new neighbours had sound disks and had staged nothing, so they told their trees that the stream ended where their own logs did.

**Fix.** A source is `catching-up` on every node that has not delivered up to its `resume_after`, and `get` refuses its topics. [A receipt](undrained-renumbering.md) has since taken that setting's place in a renumbering, with the same effect.

**Cost.** A number that is too high keeps every node unready, and no longer only the controller. `status` names it.

**Test.** `test_a_node_is_not_ready_below_the_receipt_whatever_its_trees_say` in `tests/cluster/test_renumbering.py`.
