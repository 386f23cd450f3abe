# Of two rival revocations behind a waiting fence, each stopped its controller only on some nodes

**How it showed.** While a fence waited, two drafts of the next version revoked different controllers, and were pushed on two sides of a pause. Both pushes said that the controller was stopped meanwhile.
But each node obeyed only the draft that it had logged first, and served the other attacker's state.

**Found by** a review of [the queue of revocations](second-attacker-stayed-free.md), and repeated on real daemons.

**Cause.** The queue was one chain, and dropped a change for a version that it already had.

**Fix.** A node also checks changes against every earlier version of its queue, and against those of the rivals. It saves them, and obeys the revocations of all. Only site keys can add one.

The sentinels still certify one draft. In release 0.4.0 the other's controller was then free until that revocation was signed again, because we saw no way to undo a draft that has lost. But the way is the one that its signers wanted anyway, which is to revoke that controller and give it a successor.
So a node now saves the generation that each queued revocation ends, and obeys it until an adopted version ends that generation. `status` and `check` ask for the revocation to be signed again.

Of two drafts that were pushed at the same moment, one could be refused as a second draft after its controller had published it, and still win. A controller now refuses only a draft that it has neither sent nor logged. The other waits, and is told of its rival.

**Cost.** Two controllers that revoke each other both stop. If no third is left, the revocation must be installed in a stop. A node that is reimaged after the vote does not know of the draft that lost, and neither does release 0.4.0. The controller stays stopped while three of its neighbours do.

**Test.** `RivalRevocations` in `tests/standby/rival_revocations_test.cc`.
