# Of two rival revocations behind a waiting fence, each stopped its controller only on some nodes

**How it showed.** While a fence waited, two drafts of the next version revoked different controllers, and were pushed on two sides of a pause. Both pushes said that the controller was stopped meanwhile.
But each node obeyed only the draft that it had logged first, and served the other attacker's state.

**Found by** a review of [the queue of revocations](second-attacker-stayed-free.md), and repeated on real daemons.

**Cause.** The queue was one chain, and dropped a change for a version that it already had.

**Fix.** A node also checks changes against every earlier version of its queue, and against those of the rivals. It saves them, and obeys the revocations of all. Only site keys can add one.

The sentinels still certify one draft. The other's controller is then free until that revocation is signed again, as its push says when it is repeated.
To go on obeying a draft that has lost would stop a controller with no way to undo that.

Of two drafts that were pushed at the same moment, one could be refused as a second draft after its controller had published it, and still win. A controller now refuses only a draft that it has neither sent nor logged. The other waits, and is told of its rival.

**Cost.** Two controllers that revoke each other both stop. If no third is left, the revocation must be installed in a stop.

**Test.** `RivalRevocations` in `tests/standby/rival_revocations_test.cc`.
