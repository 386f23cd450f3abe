# Beside a dead controller and a dead neighbour, a restarted neighbour waits for an entry that only the opposite one holds

This is not fixed. It loses nothing.

**How it showed.** A controller died when one neighbour had its last entry, and a second neighbour was dead. The neighbour opposite the holder was restarted, and stayed `catching-up` until one of the dead nodes was back.

**Found by** an independent tester.

**Cause.** With one peer dead it must cover the other four, and so take over that entry. Two acceptors on one axis exchange entries only through the controller. Their `Poll`s also go by way of a third acceptor.

**Fix.** None. A third acceptor could pass entries on too, and that would trust nobody new. But it takes a new kind of frame, and allowances of its own at each of three hops, or one liar could
[use up the ways](liar-spends-the-detour.md) between honest acceptors. We judged that risk to be larger than a wait that takes two dead nodes and a restart, and did not build it.

**Cost.** That node abstains, and is not `ready`. Start the controller or the dead neighbour, or run `force-recovery` on it.

**Test.** `KnownIssueOfALockAcrossTheController` in `tests/sim/catch_up_test.cc` is expected to fail.
