# One liar kept a controller `recovering` for minutes, by handing over its entries slowly

**How it showed.** A controller crashed while a liar held 150 unacknowledged entries, and an honest neighbour only the first of them. A third neighbour restarted. The liar ranked first, and sent it one entry every 0.8 s.
The controller took publishes again after 120 s, against 1.5 s when the liar sent nothing.

**Found by** an independent tester.

**Cause.** A peer lost its turn only after a second without any entry. Nothing limited the whole turn but the window.

**Fix.** A turn also ends after 2 s if another peer's lock is waiting, and is not among the entries that have come. At first that limit doubled with each round of turns, which [a liar could steer](liar-steers-the-turns.md). A transfer now goes on where its last turn ended.
Each entry is now also asked of the opposite acceptor, through the controller, so a liar cannot hold up entries that this one has too. What an acceptor may inherit, and what it must cover, is unchanged.

**Cost.** An honest transfer that takes over 2 s may fetch its entries twice, if the peers' locks differ by much. There is one more `Fetch` for each entry, and perhaps its answer.

**Test.** `TricklingLiar` and `CatchUpTest.SlowTransfersFinishAlthoughTheyTakeTurns` in `tests/sim/catch_up_test.cc`.
