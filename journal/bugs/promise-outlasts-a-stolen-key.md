# A promise that the thief of a node key had planted kept that neighbour from staging, under its new key too

**How it showed.** In a test of one node, a controller's neighbour restarted and was given its peers' Polls with the last number of the generation as their promise. It inherited that promise, and after a change of its key it still refused the honest controller, with an alarm.

**Found by** a review.

**Cause.** The keys of statements are pairwise, so the thief of a neighbour's key can forge every peer's Poll to it. That takes an accomplice on the way, which is the second fault. A new key [voids marks and notes](mark-outlasts-a-stolen-key.md), and keeps promises.

By reading, nothing worse follows. A planted promise is kept like any other, and safety never rests on a node's *not* having promised. Other nodes inherit a promise only from three peers, or with a bid, and outbid one node's word only by a bounded step.
A lock that the thief made the node drop, or a catch-up that it faked, is like an old disk: the start after `key finish` covers four peers again, none of which takes the old key any more.

**Fix.** A new key cannot void promises, or every routine replacement would make an old disk of a healthy neighbour. But the peers can show that nothing rests on one. An acceptor that refuses a leader falls back on its peers' promise if:

- it never granted its own to a `Prepare`, nor noted its bid, and has followed no leader in this run, so this run has disowned nothing;
- all five peers have caught up, and at one moment none has that promise or its bid.

A recovery, a `Release` and a mark each take the promise of an honest peer too, which would have said so. What an earlier run has said lists an earlier nonce, and adds up with nothing that the peers say later.

Our first rule stopped there, and was wrong by reading. The acceptor went on reporting its promise until it dropped it. So a peer could deny it, then make it, and a mark could count both.
Now the acceptor first makes its own answers count for nothing, and then needs all five denials anew.

In the model, where the whole exchange is one step, the checks `fall-back-*` hold beside two liars, beside a lying controller, and with disks lost in turn. With three denials it finds a split.

**Cost.** None in a healthy cluster. The neighbour stays a fault while a peer is down or lies.

**Test.** `PlantedPromise` and `UnfoundedPromise` in `tests/sim/stolen_node_key_test.cc`.
