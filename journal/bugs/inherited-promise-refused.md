# A controller bid again and again, because its reimaged neighbours had inherited each promise before they were asked for it

**How it showed.** On busy cores, `test_wiped_with_three_neighbours_it_waits_until_one_is_seeded` in `tests/cluster/test_restarts.py` failed in 7 of 10 copies that ran at once on six cores, with 12 s of patience. With the fix, 30 of 30 passed.
The controller began a new round every 3.2 s, and its `status` said that as few as three neighbours had answered, although all six were up. Once it did so for the test's full two minutes.

**Found by** that test, on a loaded machine.

**Cause.** An acceptor that has promised polls its peers at once, and one that has not caught up inherits a promise that three peers have. A trace showed the reimaged neighbours doing so
just before they handled the `Prepare` for the same number. They then refused it, as they must: an inherited promise does not say to which run it was made.
The controller bid again. An acceptor that catches up inherits no more, so this usually costs one round. But three that have lost their disks cannot catch up, and every round ran the same race.

**Fix.** An acceptor that may answer before it has caught up waits up to a second before it inherits a promise, if it has a link to a controller that does not lead yet. The `Prepare` then comes first.
It is as if the peers' answers had been slow: it covers none of them until it has the promise. So the argument for safety is the same.

To grant an inherited promise was considered, and is not safe. Two runs of a controller from one backup may bid the same number, and neighbours that were reimaged in turn would grant it to both.

**Cost.** Beside a controller whose link is up, and which neither leads nor asks, such an acceptor takes a second longer for each promise that it inherits.
A `Prepare` that comes over a second after the peers' word of it is still refused, and costs a round.

**Test.** `OvertakenPrepare.IsGrantedAllTheSame` in `tests/sim/crashed_controller_test.cc`. `IsNotWaitedForLong`, beside it, shows that the wait ends.
