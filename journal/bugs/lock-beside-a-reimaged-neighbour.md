# A controller stays `recovering` beside one dead and one reimaged neighbour, if a third is locked

This is **open**. It is a cost of making [every restarted acceptor catch up](../../docs/design/consensus.md#an-acceptor-that-restarts-catch_up-peer_poll).

**How it showed.** A controller died when only one neighbour had its last entry, and its next start did not reach that neighbour. After that start had adopted a chain, and before its closing entry was committed,
a second neighbour died and a third lost its disk. The first was then back, and the controller still waited a simulated minute later. Nobody lied.
It went on by itself if the third had kept its disk, or if the closing entry had been committed first.

**Found by** a review of changed tests. The model had this limit, but no test of the code showed it, and the runbook said that those two faults need no command.

**Cause.** The first neighbour is locked on an entry that has lost, and its `Release` takes four others. Only three can speak, because the reimaged one abstains until it has covered four peers.
With one dead, the locked one must be among those four, and its lock is a rival of the closing entry.

**Fix.** None is safe. We tried to let an acceptor leave out the locks of incarnations before the one that it has promised. The model finds a split, as `old-locks-left-out`.

Any other rule meets the same run. Let A be locked on X, C be reimaged, and F be silent. It may be that the controller and B lie, that F is only slow, and that A, B, C and F have certified X. B, C and F have put it into their trees, where it is slow to spread, and A has yet to get the certificate.
Every honest node that answers then has the same disk and the same frames as in the run above. A rule that goes on there has C, D and E commit a rival with B, while A gets the certificate and gives X its fourth tree.

**Cost.** The stream waits, and nothing is lost. Both nodes' `status` says so. Bring the dead neighbour back, or run [`force-recovery`](../../docs/guide/runbook.md#restarting-beside-two-dead-neighbours) on the reimaged one, which then counts as a liar until the stream has moved.

**Test.** `KnownIssueOfALockBesideAReimagedNeighbour` in `tests/sim/crashed_controller_test.cc` is expected to fail, and shows both ways out. The model must find the wait, as `locked-with-dead-and-a-later-wipe`.
