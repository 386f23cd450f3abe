# A cancelled Slurm job left its order behind

**How it showed.** Orders stayed in `/run/toruscast-slurm`. A job that Slurm later gave the same id started on such an order.

**Found by** an independent test of the connectors.

**Cause.** The order can arrive after the cancelled job's epilog.

**Fix.** The prolog takes no order that is over ten minutes old, and marks the one that it takes. `store-order` removes old ones without that mark.

An id that was used again within those ten minutes, as after Slurm has lost its state, could still meet its former order. So the order now has the job's time of submission, and the prolog asks `squeue` for the same. Slurm 22.05 gives the prolog nothing else that tells the two jobs apart.

**Cost.** One `find` for each order, and one request to slurmctld from each node of a job. The prolog waits for that answer without a limit, so a busy slurmctld drains no node. We did not measure this on a large job.

**Test.** `test_the_order_of_a_cancelled_job_starts_no_other_and_is_removed` in `tests/cluster/test_slurm.py`, and `test_slurm_hooks.py`.
