# A canary that had rejected the current value kept a failed rollout's

**How it showed.** The rollout was withdrawn, and the canary was told to go back to the value that it had rejected. That failed at every try, so the withdrawn value stayed.

**Found by** an independent test of rollouts.

**Cause.** The way back was the node's value, whether or not the program had accepted it.

**Fix.** The value that [was last accepted](failed-rollout-deleted-a-working-value.md) is read from the log before the trial. A program that has only ever had the rejected value goes back to none. Afterwards the current value is tried again, as before.

To decline every such trial would keep a rollout from mending a bad value. To keep a copy of every accepted value would double the disk that state takes.

**Cost.** The trial is declined if the log no longer has the accepted value. A current value that the program has yet to be given is run before the trial.

**Test.** `tests/cluster/test_way_back.py`.
