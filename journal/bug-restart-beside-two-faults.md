# A stream stops if a neighbour of its controller restarts while two others are faulty

This is **open**. It is a cost of making [every restarted acceptor catch up](../docs/consensus.md#an-acceptor-that-restarts-catch_up-peer_poll).

**How it showed.** In a test of `Release`, one acceptor started again on its own disk just as a second died and a third fell silent. The controller's next start used to succeed. Since 25119b9 it waits,
and that commit gave the test a second's pause before the two faults, which hid the change.

**Found by** a review of changed tests.

**Cause.** The acceptor cannot tell that its disk is current, so it abstains until it has covered four of its five peers. Only three answer. It is then a third fault.

**Fix.** None. The two may only be slow, and may have vouched with it before its disk was rolled back, so to go on could lose an acknowledged message.

**Cost.** The stream waits until one of the two is back, or the operator [forces](../docs/runbook.md#restarting-beside-two-dead-neighbours) it.

**Test.** `KnownIssueOfARestartBesideTwoFaults` in `tests/sim/crashed_controller_test.cc` is the script without the pause. It is expected to fail, and shows that the stream goes on once the dead neighbour is back.
`LocksOfDeadStarts` checks the `Release` itself: with no pause at an acceptor that was only cut off, and at one that has restarted and caught up.
