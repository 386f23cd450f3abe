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

## A neighbour that is shut out

A start that dies may leave one neighbour with a high promise. If the next start has an old disk and
a bad clock, it can recover without that neighbour under a lower number, and is then refused by it.

- *Let the promise yield* unless its run has led. This was built, passed 30,000 seeds, and was wrong.
  The simulator never runs two processes as one controller. `tests/sim/zombie_test.cc` does: the old
  one came back between the new one's promises and its Lead, and both acknowledged a message as seq 1.
- *Let the neighbour force a new recovery.* Two liars could then stop the stream. A signed Prepare as
  proof does not help: they would keep one until it suits them.
- *Raise the incarnation while leading.* It looks safe, but is a second recovery protocol, and the
  old machine would use it to take the stream back.
- *Never bid more than one above what four neighbours have promised.* It needs no new state, but
  with two wiped neighbours and a stale one the bid may have to climb a round at a time.
- *Bid first* (chosen), rather like Raft's pre-vote. Four neighbours note the number before any is
  asked to promise it, so every later start gets a number at least as high. The safety argument is
  untouched, since a note only makes a neighbour refuse more. It costs a round trip and a sync for
  each round of a start.
