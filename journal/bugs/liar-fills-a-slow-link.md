# On slow links, one liar kept a controller `recovering` by asking two of its neighbours for an old entry

**How it showed.** It is [the attack on the way through the controller](liar-spends-the-detour.md), on cables of 20 Mbit/s. The controller took no publish until the liar was stopped, and did so 0.5 s later. At 50 or 100 Mbit/s the attack cost 2 s.

**Found by** an independent tester.

**Cause.** The liar's own allowance, 4 MiB a second, is more than such a link carries. The answers to it kept the holder's link to the controller full, and a `Fetch` that met a full link was dropped. The liar asked far more often than the restarted neighbour, and so won the room.

**Fix.** The holder keeps one waiting `Fetch` for each way, and serves them in turn. The liar could also fill the controller's link to the restarted neighbour with frames of its own.
We had thought that this took a queue of entries for each way, for which a controller has no memory. A count is enough: past a link's credit, a node forwards only about one entry for each way in a round trip. So no way can fill the link's queue.

**Cost.** On a link that is out of credit, a way's further frames are dropped until the round trip is over, and are then asked for again.

**Test.** `LiarThatAsksForAnOldEntry` in `tests/sim/catch_up_test.cc` has one for each half.
