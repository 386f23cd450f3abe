# How a controller avoids contradicting itself

**The problem.** A controller that comes back on an old or empty disk may give seq k to a second
message while the first is already in somebody's log. Both are signed and both can get a majority,
so neither lock helps. This was worked out on paper, before any code; the simulator's findings are
in [simulator.md](simulator.md).

Both options make the neighbours stage an entry before they relay it. They differ in what happens to
the undecided tail after a restart. Only the second was built.

**1. Paxos, with the tail signed again** (the plan that we started from). The new incarnation signs
the tail again and sends it. Tallies count copies as equal only within one incarnation, unless the
sender has decided. Two things were wrong with it.

- Every node's tally, and every copy, has to know of incarnations, for an event that concerns seven
  nodes. And the hash chain cannot cover signatures, since they change.
- As first written it can lose an acknowledged message. Incarnation 2 adopts entries 1 to 3 and
  signs them again. One neighbour stages the new entry 1, and the controller dies. Incarnation 3
  picks "highest incarnation, then longest", which is that neighbour's chain of one entry. Entries 2
  and 3 are gone. It can be mended by making a neighbour take the whole tail in one step, which is
  more machinery again.

**2. Raft, with the tail held back** (chosen). Entries keep their incarnation for ever. The new
incarnation puts an empty entry on top of the tail. Neighbours stage old entries but do not relay
them until the controller has seen that empty entry staged by four. So a vote for an entry is only
ever cast in the incarnation that sealed it, or after it is beyond dispute, and the rest of the
torus compares bytes and nothing else. The cost is one more round trip to the neighbours, only after
a restart with an undecided tail.

**What fell out of it.** The controller need not stage on its own disk at all. Its neighbours' disks
are the record; it writes an entry once, when four have staged it.

**A quorum of four, not five?** If the controller's own old disk counted as one of the two faults,
four answers would do, and it could restart beside two dead neighbours. We kept five. A rollback
and two liars is just what an attacker would arrange, and waiting costs only time.

**A trap.** The tail can fill a neighbour's window, and the window does not move until the tail is
decided, which takes one entry more. So proposals up to the closing entry ignore the window
(`Relay::force_through`), under a bound of their own.
