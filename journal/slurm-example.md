# The Slurm example

**An order or state?** With a key of state for each job, the prolog could call `get`, and no `apply` would run on the nodes. But every launch would then need the torus's quorum,
and the jobs that run at once would be bounded by `max_state_keys`. Orders go on with half the torus off, so the example uses those. We did not build the other.

**What drains a node?** The manual said that a health check may drain on any code of `check` but 0. In the trial, healthy nodes below the liar are WARNING, since they outvote its forgeries,
and so is every node while the quorum is lost. One liar would have drained them. The hook drains on CRITICAL alone.

**Testing what a site copies.** Slurm starts its hooks with an empty environment, so paths cannot be passed in. Each trial node gets a mount namespace with its own `/run`, and the hooks and the
unit's command line run unchanged. The trial runs Slurm as root and without munge, so it does not test the grant for the user `slurm`.
