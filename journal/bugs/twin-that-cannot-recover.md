# A controller ran twice, and neither copy said `forked`

**How it showed.** A second copy of a controller started, with the same keys and another address. Both stalled, and neither said `forked`.

**Found by** an independent test that checked its record of clients' requests against every promise.

**Cause.** Only one end of a cable dials, so the copy took just the three links that it dialled. Those neighbours saw that two daemons ran, and kept the newer. That left each copy three links, too few to commit or to recover.
A controller was fenced off only by a recovery. Our first reading, that the links went back and forth and that a fix needed a new frame, was wrong.

**Fix.** The Hello says how many links its sender has that its neighbours dialled. A run that was ousted and calls again gets its link back if it has more of those than the holder. So the copy at the true address goes on.
The holder's count is believed for five seconds, or a paused copy that woke with a stale count could keep the link for good.

A controller says `forked` while three neighbours refuse it for running twice. One is enough if it has had [too few links to commit](twin-beside-old-neighbours.md) for 3 s, since a lie then stops nothing. The verdict ends with the refusals, so no minority can stop a controller for good.
No rule of voting has changed.

**Cost.** Six bytes in a Hello. Each start of the second copy takes three links from the first until that has dialled again. Neighbours that run 0.2.0 still keep the newer copy: the first then says `forked`, and the stream waits until one is stopped.

**Test.** The first two tests of `tests/cluster/test_copied_nodes.py`, `Refusal.OfTwoDaemonsTheOneThatItsNeighboursReachGetsItsLinkBack`, and for liars `RestartedController.SaysThatItRunsTwiceOnlyWhileMoreNeighboursSaySoThanMayLie`.
