# On slow links, one liar keeps a controller `recovering` by asking two of its neighbours for an old entry

This is not fixed. It loses nothing.

**How it showed.** It is [the attack on the way through the controller](liar-spends-the-detour.md), on cables of 20 Mbit/s. The controller took no publish until the liar was stopped, and did so 0.5 s later. At 50 or 100 Mbit/s the attack cost 2 s.

**Found by** an independent tester.

**Cause.** The liar's own allowance, 4 MiB a second, is more than such a link carries. The answers to it keep the holder's link to the controller full, and a `Fetch` that meets a full link is dropped. The liar asks far more often than the restarted neighbour, and so wins the room.

**Fix.** None. The holder could keep one waiting `Fetch` for each peer, and serve them in turn. But by our reading the liar could then fill the controller's link to the restarted neighbour with frames of its own, so each node that forwards would need a queue of entries for each way.
A controller's [memory](../../docs/design/memory.md) has no room for those, and we did not build them.

**Cost.** It takes a compromised neighbour, a controller that died with entries at one neighbour, a restart of the opposite one, and links that are slower than the liar's allowances. Stop the liar, or run `force-recovery` on the restarted neighbour.

**Test.** `KnownIssueOfALiarThatFillsASlowLink` in `tests/sim/catch_up_test.cc` is expected to fail.
