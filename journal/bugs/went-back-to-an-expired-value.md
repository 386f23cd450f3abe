# A canary went back to a value that had expired

**How it showed.** A value expired before or during a trial. The trial failed, and `apply` handed the expired value over, though it promises never to do so.

**Found by** an independent test of rollouts.

**Cause.** [An earlier fix](canary-went-back-too-far.md) reasoned that the program held that value anyway. But a program may end a grant by itself at its expiry, and trusts `apply` not to give it again.

**Fix.** A trial lasts only while its way back is valid. A node declines it if that value has expired, and goes back 5 s before it would. Both promises then hold, and the canary ends like the other nodes.
If `apply` is dead until the expiry, or the program fails until then, the key goes back to no value. That is what a node that starts then would have.

To go back to no value in every case would need no refusal, but [takes a working table from the canary](failed-rollout-deleted-a-working-value.md).

**Cost.** A value that has expired is replaced with `publish`, and a rollout must end 5 s before the old value does.

**Test.** The first three of `tests/cluster/test_way_back.py`.
