# Old entries that no node had never became a gap

**How it showed.** The oldest segments were removed on all 27 nodes. Every node stayed `catching-up`, a subscriber hung at the hole and missed new messages, and `skip-gap` was refused.

**Found by** an independent tester.

**Cause.** A node with the same hole passes a request up its tree, and the controller, where it ends, stayed silent. So nobody ever said that it lacked the entry.

**Fix.** The controller refuses once a neighbour has asked for 10 s, and its own hole has not shrunk in that time. Other nodes do not, because a region that is only cut
off from the entry would then give it up. While the controller is down, `skip-gap` gives up a hole that a neighbour has shared for 10 s.

**Cost.** If the only node that has the entry is away for those 10 s, the others report a gap. Each of them tries again at its next start.

**Test.** `HoleEverywhere` in `tests/sim/backfill_test.cc`.
