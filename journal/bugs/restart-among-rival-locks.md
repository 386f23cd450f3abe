# A controller that has equivocated stays `recovering` after an honest restart, if a neighbour restarted meanwhile

This is **open**, as known issue 130. It loses nothing, and takes a compromised controller.

**How it showed.** In the check of the promises, a controller was still `recovering` 85 s after an honest restart, and a neighbour asked for `force-recovery`. It was seen once, and we took it for [issue 6](promise-that-few-have.md). That guess was wrong.

**Found by** that check. An independent test then repeated it on real daemons, and showed that the neighbour need only be killed and started.

**Cause.** Call the acceptors A to F. While A is down, the controller has B, C and D vouch for an entry X, and E and F for its rival Y. A must cover four peers, and can be locked on only one of the two, so it abstains.
To release Y takes four that disown it, and A is the fourth.

**What was tried.** A could leave out two locks if the other three peers all share its own. The model finds a split, as `outvoted-locks-left-out`. With the controller, let B lie. A, B, E and F certify Y, and only A and B are shown the certificate.
A puts Y into its tree, where it is slow to spread, and comes back on an old disk. Every honest acceptor now has the same state as above. If A goes on, X is delivered on the trees of A to D.
Meanwhile two trees confirm Y to E and F, which pass it on, and a node that still has A's earlier vote delivers Y.

So no rule on today's statements is safe. All five peers would have to state that they have never voted for Y, and never will. One that has restarted cannot know that, since votes do not wait for the disk.
Such a statement takes a new level, and was not built: the controller could still stop its own stream by splitting its neighbours three against three.

**What to do.** Revoke the controller, as after any compromise.

**Test.** `KnownIssueOfARestartAmongRivalLocks` in `tests/sim/compromised_controller_test.cc` is expected to fail, and shows that a revocation ends the wait. The independent suite `service-long` often meets it, and then revokes the controller.
