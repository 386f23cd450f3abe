# Beside a dead controller and a dead neighbour, a restarted neighbour waited for an entry that only the opposite one held

**How it showed.** A controller died when one neighbour had its last entry, and a second neighbour was dead. The neighbour opposite the holder was restarted, and stayed `catching-up` until one of the dead nodes was back.

**Found by** an independent tester.

**Cause.** With one peer dead it must cover the other four, and so take over that entry. Two acceptors on one axis exchanged entries only through the controller. Their `Poll`s also go by way of a third acceptor.

**Fix.** A third acceptor passes entries on too, as a `Detour` inside a `Detour`. That trusts nobody new, since an entry is known by its hash, and no rule of voting has changed.
Such frames cross ways between honest acceptors, which [a liar must not use up](liar-spends-the-detour.md). So what is passed on, and the answers to it, each have a quarter of a way's allowance.
A node of 0.2.0 passes over the inner frame without blame, so this needs no level. It helps once the two and one third acceptor are upgraded.

**Cost.** An acceptor that catches up with the opposite one gets up to four more copies of each entry.

**Test.** `CatchUpTest.ItFetchesALockAcrossADeadControllerBesideADeadPeer` in `tests/sim/catch_up_test.cc`.
