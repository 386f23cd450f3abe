# Old entries that no node had never became a gap

**How it showed.** The oldest segments were removed on all 27 nodes. Every node stayed `catching-up`, a subscriber hung at the hole and missed new messages, and `skip-gap` was refused.

**Found by** an independent tester.

**Cause.** A node with the same hole passes a request up its tree, and the controller, where it ends, stayed silent. So nobody ever said that it lacked the entry.

**Fix.** The first attempt had the controller refuse after 10 s without progress. An independent tester paused the only node that had the entries for 15 s, and all the others gave them up. So time is no
evidence. Now each request says within how many hops all nodes lack the entry, and the controller refuses only once that covers the torus. A node that is away counts as having it.
If such a node will not return, `skip-gap` gives the hole up, on a node where most neighbours lack the entry too.

**Cost.** A request is four bytes longer. With a node down or lying, a hole that all others have takes an operator, on each node.

**Test.** `HoleEverywhere` in `tests/sim/backfill_test.cc`.

**Later.** Since the quorum, a sentinel vouches for nothing after a hole that is not settled. In seed 1000000302625 every node had trimmed such an entry, and a restarted controller waited out the whole 10 s.
A wait of 2 s for all shared holes broke the test that a damaged one stays open, and so did one for all unsettled holes, since a restart forgets what was settled.
So the short wait takes three of the controller's neighbours that have trimmed the entry, besides a radius that covers the torus.
