# A canary went back to a value that a revocation had withheld

**How it showed.** A controller was revoked during a trial. Ten seconds after `get` had begun to refuse the earlier value, the canary's program was handed it.

**Found by** an independent test of [the fix for expired values](went-back-to-an-expired-value.md).

**Cause.** The way back was judged only when the trial began.

**Fix.** The node describes the ranges of seqs that revocations withhold. `apply` gives up a way back that lies in one, or whose topic has been dropped. It then goes back to no value, and saves that.
Before the fence, the range begins after the good seq that the operator has named. So a good table is not taken from a canary while all state is withheld.
Once a successor has published, the range's end is only an upper bound, and `apply` asks for the value itself. After a takeover it cannot, and goes by the bound.

The first fix only looked the value up after the fence. It missed a dropped topic, a fence that waits and a takeover. A second independent test found that it also took a successor's good value for withheld once the log had lost it.

**Open.** An `apply` that cannot learn of this goes back to what it held. So it is if its node is cut off, or if it starts again while its daemon is down or does not answer for 3 s.
The value on trial may be the very cause of that, so going back must not wait. To go back to no value instead would take a good table from every canary that a trial has cut off. `test_nor_while_the_daemon_is_down` is expected to fail.

**Cost.** An extension of the reply to DescribeTopics. After a drop, the canary's program is left with no value, while the others keep theirs.

**Test.** `tests/cluster/test_void_way_back.py`.
