# A neighbour that needed `force-recovery` did not say so

**How it showed.** Restarted beside two dead neighbours, with the controller restarting too, its `status` spoke only of late news.

**Found by** the test `cluster/consensus`, after [a neighbour that has not caught up stopped naming the stream's end](old-disks-claim-an-end.md).

**Cause.** `status` gives the first reason that it meets. The neighbour's own silence now made the source unready, and that reason came first.

**Fix.** It gives both.

**Cost.** None.

**Test.** `test_beside_two_dead_neighbours_it_goes_on_only_when_the_risk_is_accepted` in `tests/cluster/test_consensus.py`.
