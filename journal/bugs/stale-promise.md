# A restarted controller proposed a rival of a delivered entry, on the promise of a neighbour that had since lost its disk

**How it showed.** In a scripted world, three neighbours held the controller's last entry when it restarted. A fourth promised, and was restored from a backup before the controller saw their link fall.
It caught up with peers that had not promised yet, took over the entry, and vouched for it, so that nodes delivered it. Then two of the holders denied it. The controller had five answers without that entry, and proposed
another in its place. There were never more than two faults at a time.

It also showed in a second way. A wiped neighbour answered as one of the two faults, and caught up. While its second answer was on the way, two others denied the entry, and the controller counted all three.

**Found by** a review, which suspected the first way. Both were then reproduced in the simulator.

**Cause.** The controller added up answers from different times. The faults are limited only at each moment.

**Fix.** After each new promise the controller sends a `Recheck` to all who have promised. It counts a quorum only if each member has answered one that was sent after the last of their promises had come.
A connection lasts no longer than the process at its other end, so at that moment each of those runs had the promise, and at most two of them were faulty. A later run of any acceptor covers four of its five peers.
Three of those are in the quorum, and one at most is faulty beside the acceptor itself, so it inherits the promise. A forced quorum of four leaves two such peers. An acceptor that has caught up sends its second answer before
it answers a `Recheck`, so one that still counts as having forgotten was a fault at that moment.

To list the nonces in a `Promise`, as statements do, would have mended the first way and not the second.

**Cost.** One more round trip between a controller and its neighbours at each start. Two new frames, so the link protocol is 13. A neighbour that promises and then falls silent no longer counts: beside a dead one the
restart waits, and after 5 s `status` names it and `force-recovery` is allowed.

**Test.** `StalePromise` in `tests/sim/stale_promise_test.cc`, and the planted bug `promises-of-different-times-add-up`.
