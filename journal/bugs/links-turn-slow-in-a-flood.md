# A node whose links turn slow in a flood falls past retention

**How it shows.** During a flood, one node's links fall from 4 Gbit/s to 2 Mbit/s, which is still 2.5 times the declared rate. Its controller stops waiting for it, and with logs of 32 MiB it ends `behind-retention`.
It showed in 4 of 4 runs at 2 to 3 Mbit/s, and in none of 3 at 4 to 8.

**Found by** an independent test of the core under overload.

**Cause.** The calls for its position wait behind all that was sent while the links were quick. A node that was up to date and then falls silent is taken for dead after 3 s.

**What failed.** Each parent cleared a child's position once its link was down, and the controller gave a silent node 10 s for as long as it still had a position.
The node was then given up after 5.5 s instead, and lost the messages all the same. All six of its links had timed out in that queue, and came back only after 10.5 s. The change was taken out again.

So for that long the node cannot be told from a dead one, and even the 10 s that a lagging node gets would not do. A longer wait would hold the load above the declared rate for as long at every death.

**Fix.** No more is under way to a node than the declared rate carries in one second: each link's window, and the chunks of large values asked on it, have a sixth of that. The least is 32 KiB, and one chunk.
A node that takes the declared rate is then never silent for long. The tester's node got all 330 orders, and no link timed out.

**Cost.** None at the default rate. A site that declares less than 14 MB/s has smaller windows, which bound a link to a sixth of the declared rate's second in each round trip.
That made a node with round trips of 400 ms fall behind in the simulator, so past 100 ms the limit grows with the path.

**Test.** `ConnectedNode.IsWaitedForWhenItsLinksTurnSlowInAFlood`. It replaces a test that took the silence as given.
