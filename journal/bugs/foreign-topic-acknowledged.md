# A controller with an old config acknowledged messages that no node delivered, and its stream stopped for good

**How it showed.** A controller came back from a backup whose config still had a retired topic. One message on that topic was acknowledged, and so were later ones on valid topics. No node delivered any, and the right config did not help.

**Found by** an independent tester.

**Cause.** Its neighbours checked an entry's signature before they vouched for it, but its topics only when they decided it.

**Fix.** They check both before they stage it, and raise the alarm. The message is not acknowledged, and a restart with the right config goes on without it.

A second tester found that one neighbour with the same old config was enough to bring the entry back. So a restart does not adopt such an entry, and other neighbours do not take it over.

**Cost.** Each neighbour that has staged it counts as silent at a restart. So with two, or one beside a dead one or on an odd number of links, the controller stays `recovering`, and says why. Run `force-recovery` if it offers that. Otherwise list the topic again on every node and retire it past that message, or revoke the controller. Only the controller's neighbours now have that alarm. One whose own config lacks a new topic gives no vote until it is rolled.

**Test.** `test_a_controller_cannot_widen_its_own_topics` and the two after it, in `tests/cluster/test_forgery.py`. The first used to demand the acknowledgement. What it showed of the other nodes is now shown by `test_nor_can_it_with_the_help_of_all_its_neighbours`.
A test of revocation that waited for the alarm on every node now waits for it on the neighbours.
