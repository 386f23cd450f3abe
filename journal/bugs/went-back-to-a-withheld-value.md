# A canary went back to a value that a revocation had withheld

**How it showed.** A controller was revoked during a trial. Ten seconds after `get` had begun to refuse the earlier value, the canary's program was handed it.

**Found by** an independent test of [the fix for expired values](went-back-to-an-expired-value.md).

**Cause.** The way back was judged only when the trial began.

**Fix.** The node describes the ranges of seqs that revocations withhold. `apply` gives up a way back that lies in one, or whose topic has been dropped. It then goes back to no value, and saves that.
Before the fence, the range begins after the good seq that the operator has named. So a good table is not taken from a canary while all state is withheld.
Once a successor has published, the range's end is only an upper bound, and `apply` asks for the value itself. After a takeover it cannot, and goes by the bound.

The first fix only looked the value up after the fence. It missed a dropped topic, a fence that waits and a takeover. A second independent test found that it also took a successor's good value for withheld once the log had lost it.

**The limit.** An `apply` that cannot learn of this goes back to what it held. So it is if its node is cut off, or if it starts again while its daemon is down or does not answer for 3 s.
The value on trial may be the very cause of that, so going back must not wait. To go back to no value instead would take a good table from every canary that a trial has cut off.

No rule can do better. In one history the trial has cut the node off, or has stopped its daemon. In the other the same has happened, and the earlier value has also been revoked. `apply` has the same files and gets the same silence in both, and the first demands that it goes back.
That covers a daemon that is down as well as a node that is cut off. The daemon's disk may know of the revocation, but `apply` runs as another user and cannot read it, and a daemon that was stopped a moment earlier would not know either. So for that case it is a limit of the design, which keeps `apply` out of the daemon's files, and not of what the host could know.
The harm is bounded: a revocation or a drop takes no value away from any program, so the canary ends with the value that every node outside the trial still has installed.

**Cost.** An extension of the reply to DescribeTopics. After a drop, the canary's program is left with no value, while the others keep theirs.

**Test.** `tests/cluster/test_void_way_back.py`.

**Later.** On a topic with approvals this fix let a thief [delete the table](revoking-a-thief-deleted-the-table.md), so it no longer applies there.
