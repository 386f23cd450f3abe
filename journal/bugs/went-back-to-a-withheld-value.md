# A canary went back to a value that a revocation had withheld

**How it showed.** A controller was revoked during a trial. Ten seconds after `get` had begun to refuse the earlier value, the canary's program was handed it.

**Found by** an independent test of [the fix for expired values](went-back-to-an-expired-value.md).

**Cause.** The way back was judged only when the trial began.

**Fix.** Once the fence is in force, `apply` asks its node for that value again. If it is withheld, the way back becomes no value, on disk too.

A node that is cut off, or has no fence yet, still goes back to what it held. It cannot know that the value is bad, and to take a good table away could cut it off.
So it does if the topic is dropped during the trial: nobody distrusts that value, and every other program keeps it.

**Cost.** One more lookup in each trial of a key whose controller has been revoked.

**Test.** `Canary` in `tests/cluster/test_apply_in_a_revocation.py`.
