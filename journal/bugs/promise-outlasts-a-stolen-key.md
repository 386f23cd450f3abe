# A promise that the thief of a node key has planted keeps that neighbour from staging, under its new key too

**Open.** It costs one of a controller's two faults, and gives no wrong answer.

**How it showed.** In a test of one node, a controller's neighbour restarted and was given its peers' Polls with the last number of the generation as their promise. It inherited that promise, and after a change of its key it still refused the honest controller, with an alarm.

**Found by** a review.

**Cause.** The keys of statements are pairwise, so the thief of a neighbour's key can forge every peer's Poll to it. That takes an accomplice on the way, which is the second fault. A new key [voids marks and notes](mark-outlasts-a-stolen-key.md), and keeps promises.

By reading, nothing worse follows. A planted promise is kept like any other, and safety never rests on a node's *not* having promised. Other nodes inherit a promise only from three peers, or with a bid, and outbid one node's word only by a bounded step.
A lock that the thief made the node drop, or a catch-up that it faked, is like an old disk: the start after `key finish` covers four peers again, none of which takes the old key any more.

**Why it is not fixed.** The node cannot tell a planted promise from a true one. If a new key voided promises too, every routine replacement would turn a healthy neighbour into one with an old disk, which is a fault that can cost safety.

**What to do.** Empty that node's data folder. Its alarm and the runbook now say so.

**Test.** `KnownIssueOfAPlantedPromise` in `tests/sim/stolen_node_key_test.cc`.
