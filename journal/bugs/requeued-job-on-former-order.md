# A requeued Slurm job started on its former order

**How it showed.** After a reboot, and while its daemon was paused, a node started a requeued job with the former run's list of nodes.

**Found by** an independent test of the connectors.

**Cause.** Each boot stores the unexpired orders again, and an order named no run.

**Fix.** The order carries Slurm's restart count, and the prolog waits for the one of its own run.

**Cost.** The hook of slurmctld must be replaced before those of the nodes.

**Test.** `test_the_prolog_of_a_requeued_job_waits_for_the_new_order` in `tests/cluster/test_slurm.py`.
