# A cancelled Slurm job left its order behind

**How it showed.** Orders stayed in `/run/toruscast-slurm`. A job that Slurm later gave the same id started on such an order.

**Found by** an independent test of the connectors.

**Cause.** The order can arrive after the cancelled job's epilog.

**Fix.** The prolog takes no order that is over ten minutes old, and marks the one that it takes. `store-order` removes old ones without that mark.

**Cost.** One `find` for each order. An id that is used again within ten minutes, as after Slurm has lost its state, can still meet its former order. To tell the two apart the prolog needs the time of the submission, and asking slurmctld for it would have every node of a job do so at once. `tests/cluster/test_slurm_hooks.py` shows this, and is expected to fail.

**Test.** `test_the_order_of_a_cancelled_job_starts_no_other_and_is_removed` in `tests/cluster/test_slurm.py`.
