# A renumbering made `apply` and the node forget whom a job was for

**Found by** a model that had not written the code, on real daemons with no fault.

**How it showed.** A job with an id and `--to` ran twice on its host, if its copy came through another controller after a renumbering. And a job that waited for an earlier job with `--to` was thrown away as waiting for "an order for other nodes", although that had succeeded on this very host.

**Cause.** Targets are node ids of one epoch. `apply` hashed them into the print by which it knows a copy. The node took targets of another epoch for those of other nodes.

**Fix.** An order with targets is also recorded under a print of its topic, id, key and epoch. A later epoch looks for that, and reports such a copy as interrupted, since its content cannot be compared. The controller answers the same retry as *unknown*. For a prerequisite of an earlier epoch, the node goes by its own result. Another model found that a new cursor, which reads the ids in the log, still missed those of an earlier epoch. It now reads them whomever they named.

Taking the targets out of the print would have been shorter. But orders with one id and different targets would then have been copies, and 0.4.0 would not have known the new prints after a roll back.

**Cost.** A job with an id and targets takes one more line in `CURSOR.ids`. A job that 0.4.0 has run has no such line.

**Tests.** `AcrossEpochs.test_a_job_does_not_run_again_through_another_controller` and `test_a_job_can_wait_for_one_of_the_earlier_epoch`.
