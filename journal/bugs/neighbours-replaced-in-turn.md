# No node was ready again after three neighbours of a stopped controller had been replaced one by one

**How it showed.** Each replacement caught up with every message. Still the controller never published again, until neighbours were seeded by hand. In the first release no node of the cluster was `ready` either.

**Found by** two independent testers, on real daemons.

**Cause.** A neighbour with an empty disk said that it *forgot* until a running controller had led it. So the faults added up while the controller was off.

**Fix.** It now [catches up with the other neighbours](../../docs/design/consensus.md#an-acceptor-that-restarts-catch_up-peer_poll), which needs no controller. It is not `ready` before that, so `check` shows when the next may be replaced.

**Cost.** That of [the poll](old-disks-lose-a-publish.md). Three that are replaced at once, with the controller off, still need seeding.

**Test.** `CatchUpTest.AllNeighboursOfAStoppedControllerCanBeReplacedInTurn`, and `RestartedNeighbour` in `tests/cluster/test_consensus.py`. The tester's script passes.
