# An acknowledged message reached no node after a start of its controller that died with its promises

This is fixed if the controller alone is down. It is still **open** beside a second fault.

**How it showed.** A routing table was acknowledged when just four neighbours had it, and the power went. One of the four booted late. Meanwhile the controller started, got five promises, and died.
With every disk intact and only the controller down, no node got the table, and all 26 refused `get`. After a first fix it still happened if the power failed a second time.

**Found by** an independent tester.

**Cause.** The controller acknowledged once four acceptors had a certificate, but they had it in memory only. After a power cut they had to make another, and an acceptor that has promised a later run
of the controller, and has restarted, may say nothing of an older entry.

**Fix.** An acceptor notes in its log which staged entry it has taken a certificate for, and tells the controller that an entry is committed only once that note is synced. After a start it votes for those entries at once.
So an acknowledged entry has four trees without any further statement. This allows nothing new: the acceptor does just what it would have done had it never stopped. A revocation makes the note void, and a node that is seeded with
another's log does not take it over.

The first fix stays, for when fewer than four have such a note. A leaderless acceptor vouches for the locks that it has inherited at the moment when it has caught up, by the rules of any
[late accept](../../docs/design/consensus.md#when-the-controller-dies-termination), and so usually before it makes a promise.

**Cost.** An acknowledgement waits for one more sync: three in a row, where there were two. Votes do not wait for it. For one publisher of 2 KB messages on 27 daemons that shared one disk of a busy machine,
the medians of three runs were 9.5 to 11.4 ms, against 7.8 to 9.5 ms before. That was measured when the note still held the whole certificate. A controller's neighbour may write one more block for each entry, so the [least retention](../../docs/guide/rate-limits.md) that given rates guarantee is lower:
62 minutes in place of 76, at 1 MB and 100 entries a second. The log has a new kind of record, and so format 12. Logs of format 11 are still read.

**Still open.** If one of the four is also down, lies, or has lost its disk, three trees are left. The other acceptors join them by a late accept, unless they have promised a later run of the controller. If that run has died too, and too few
acceptors are left that vouched before they promised and have not restarted since, the messages wait. No node is `ready` for that source meanwhile, and nothing is lost: starting the controller, or a replacement on an empty disk, delivers them,
and so does the fourth holder's return. An entry that was never acknowledged can wait in the same way with every neighbour up.

These ways to close that each allow a split:

- *Save the certificate itself, and send it to the others after the restart.* This was built, and passed the test that is now expected to fail. But an acceptor may [count only the statements of runs that it knows](stale-statement.md).
- *Take the word of three peers that an entry is committed, or let the acceptors run a round of recovery on such words.* Three can be two liars and the one honest acceptor that has taken a [stale statement](stale-statement.md) from them. To the fourth, that looks
  exactly like three holders beside a dead one.

- *An acceptor repeats what its own disk shows that it said before its promise.* A disk shows only what happened on that copy of it. Let A and B hold an entry. A runs on an older copy, catches up without hearing from B, and
  promises a new run of the controller, which passes the entry over. A then goes back to the first copy, and catches up again. Each of those was a single fault, and is over. Now two liars certify the entry with A and B, and its rival
  with the other two. It does not help to ask that the promise was granted on this copy, since A may have granted it on both.
- *An acceptor speaks again once four peers report the same lock.* Five locks leave too few for a rival or a `Release`, but only while they last. An acceptor may go back to a copy that lacks the lock and is marked as
  complete below the promise, and it then does not inherit it. That mark rests on the very rule that would be lifted, and without the mark, locks on entries that have lost spread at every restart.

It now takes the early answer, since any other waits until the entry has settled. We tried to have that answer wait for five notes, which leave four trees after one more fault. In the simulator it then never came beside two neighbours that were cut off,
which is within the budget. To fall back on four after a time brings the bug back, since that is just how its test begins.

Writing the note only before a promise would have cost no sync for each message. But the first power cut has taken the certificate by then, and the acceptors that are up may be too few to make another.

**Test.** `ThreeHoldersAndAPromise` in `tests/sim/late_accept_test.cc`: `GetTheirMessagesDeliveredOnceTheFourthIsBack`, and `GetAMessageDeliveredThatWasOnlyJustAcknowledged`, which fails unless the acknowledgement waits for the sync.
`KnownIssueOfADeadController`, beside them, shows what is open.
