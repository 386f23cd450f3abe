# One liar kept an honest controller `recovering`, by asking two of its neighbours for an old entry

**How it showed.** A controller crashed with eight entries that only one neighbour had, and the neighbour opposite that one restarted. A liar kept asking both for a large old entry, through the controller.
With every node up and no disk lost, the controller took no publish until the liar was stopped.

**Found by** an independent tester.

**Cause.** The restarted neighbour must take over those entries, and two acceptors that face each other can exchange entries only through the controller. A node had one allowance for the `Detour` frames of each port.
On a link to the controller all five peers shared it, so the liar's questions and their answers used it up.

**Fix.** There is an allowance for each source, port, author and addressee. A liar spends only those of the ways that it begins, ends or passes on. No frame and no rule of consensus has changed.

**Cost.** A compromised controller, or one of its neighbours, can have up to six allowances on one link in place of one. A link that serves the detours of several controllers has allowances for each.
On links that are slower than an allowance, [the attack still works](liar-fills-a-slow-link.md).

**Test.** `LiarThatAsksForAnOldEntry.CannotUseUpTheWayThroughTheController`.
