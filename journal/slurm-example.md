# The Slurm example

**An order or state?** With a key of state for each job, the prolog could call `get`, and no `apply` would run on the nodes. But every launch would then need the torus's quorum,
and the jobs that run at once would be bounded by `max_state_keys`. Orders go on with half the torus off, so the example uses those. We did not build the other.

**What drains a node?** The manual said that a health check may drain on any code of `check` but 0. In the trial, healthy nodes below the liar are WARNING, since they outvote its forgeries,
and so is every node while the quorum is lost. One liar would have drained them. The hook drains on CRITICAL alone.

**Testing what a site copies.** Slurm starts its hooks with an empty environment, so paths cannot be passed in. Each trial node gets a mount namespace with its own `/run`, and the hooks and the
unit's command line run unchanged. The trial runs Slurm as root and without munge, so it does not test the grant for the user `slurm`.

## What real Slurm sites would have met

Public bug reports of other Slurm integrations gave a list of things to try. Seven of them broke this example under Slurm 22.05.8, and the trial had hidden the first by setting `MessageTimeout=60`.
`tests/cluster/test_slurm_mishaps.py` and `test_units.py` now hold them, and the trial runs on Slurm's default timeouts.

| problem | options | chosen, and why |
|---|---|---|
| An order 24 s late failed a batch job, since `srun` waits 20 s for a prolog and the prolog 30 s for the order. | Ship `MessageTimeout=60`. Shorten the prolog's wait. Add `DeferBatch`. | `DeferBatch`. The first changes every Slurm request at the site, and the second drains more nodes. From allocation to the script took 0.1 to 0.2 s with it and without, in 12 jobs each. |
| With `JobRequeue=0`, a controller's outage of 12 s cancelled 3 of 12 queued jobs. | Document it. Retry in the hook. | The hook retries until the order is published or refused for good. Slurm ends it if the job is cancelled. A second copy of an order is harmless, so the usual try has no id. |
| An order expired during a boot of over ten minutes, and the node was drained. | Expire after `ResumeTimeout`. Publish once the nodes are up. | The second. A longer expiry does not help once the logs have trimmed the order. It costs one `sinfo` for each job. |
| The unit had `--from-start`, to find orders from before its start. | Keep the cursor in `/var/lib`. Use `--from-now`, and hold slurmd back until the cursor has begun. | The second. No order that a boot needs is older than slurmd any more, and a reimage is then like any boot. |
| The health check undid a drain for a failed epilog, since Slurm ignores a second drain. | Have the epilog leave a mark. Use the state `FAIL`. | `FAIL`, which covers every drain of Slurm's own and needs nothing of the site's epilog. |
| A node stayed drained if `scontrol` timed out and yet took effect. | | The mark that spares slurmctld a question goes before the request, and lapses after ten minutes. |
| Later parts of a heterogeneous job found no order under `$SLURM_JOB_ID`. | Publish under the leader's id. Link that name to the part's order. | The link. With one key, two parts on one node would replace each other's order before their prologs had read it. |
| No user could read an order, since systemd keeps a dynamic user's preserved folder under `/run/private`. | Do not preserve it. Use a static user. | A static user, since a restart of the unit must not remove the orders of running jobs. |

**Wrong guesses.** The retrying hook at first gave up at any refusal, but a controller that is recovering also refuses after 5 s. It answers *unknown* to a message with an id, so the hook now asks once more with one.
The unit at first waited only for the cursor's file, but that exists before a node that is catching up has fixed the cursor's place.
We expected Slurm to replace a failed node's reason when it drains it. It sets the flag and keeps the reason, so the hook looks at the flag and writes a reason of its own.
One test took 60 s, which looked like a cost of `DeferBatch`. It was the trial: its first process reaped no orphans, so a batch step waited for a zombie.

**Not tested.** No systemd runs in the trial. It starts the unit's two commands in systemd's order, and `systemd-analyze` checks the file.
