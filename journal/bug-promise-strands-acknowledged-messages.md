# An acknowledged message reached no node after a start of its controller that died with its promises

This is fixed only in part.

**How it showed.** A routing table was acknowledged when just four neighbours had it, and the power went. One of the four booted late. Meanwhile the controller started, got five promises, and died.
With every disk intact and only the controller down, no node got the table, and all 26 refused `get`.

**Found by** an independent tester.

**Cause.** Three holders could still say `Accepted`. The late one had inherited the promise, and an acceptor that restarts says nothing of an entry that is older than its promise. The other two had inherited
the lock in time, but were waiting for a peer's statement before they vouched, and the controller's `Prepare` came first.

**Fix.** A leaderless acceptor vouches for the locks that it has inherited at the moment when it has caught up. The rules are those of any [late accept](../docs/consensus.md#when-the-controller-dies-termination), so the argument for
safety is the same: the statement that it used to wait for could have been a liar's. A controller asks for promises only once four acceptors have noted its bid, and a restarted one normally notes none until it has caught up. In the tester's case all 26 nodes now give the new table.

**Cost.** Such an acceptor writes the inherited entries to its disk a second time.

**Still open.** If acceptors restart after that promise, so that fewer than four are left that may say `Accepted`, the messages wait for the controller. A second power cut is enough.
No node is `ready` for that source meanwhile, and nothing is lost: starting the controller, or a replacement on an empty disk, delivers them.

Two ways to close that were worked through on paper, and neither was built, because each allows a split.

- *An acceptor repeats what its own disk shows that it said before its promise.* A disk shows only what happened on that copy of it. Let A and B hold an entry. A runs on an older copy, catches up without hearing from B, and
  promises a new run of the controller, which passes the entry over. A then goes back to the first copy, and catches up again. Each of those was a single fault, and is over. Now two liars certify the entry with A and B, and its rival
  with the other two. It does not help to ask that the promise was granted on this copy, since A may have granted it on both.
- *An acceptor speaks again once four peers report the same lock.* Five locks leave too few for a rival or a `Release`, but only while they last. An acceptor may go back to a copy that lacks the lock and is marked as
  complete below the promise, and it then does not inherit it. That mark rests on the very rule that would be lifted, and without the mark, locks on entries that have lost spread at every restart.

What is left to try is to let the acceptors run a round of recovery themselves, under a new incarnation.

**Test.** `ThreeHoldersAndAPromise.GetTheirMessagesDeliveredIfTheyKeepRunning` in `tests/sim/late_accept_test.cc`. `KnownIssueOfADeadController`, beside it, shows what is open.
