# A large order that was damaged while it waited ran with the wrong bytes

**How it showed.** One bit of its file flipped while the order waited behind a job. The program got that bit, and the result was a success.

**Found by** an independent test of the clients.

**Cause.** The node checked the file when `apply` queued the order, which may be days before its run. A canary held the file of its earlier value in the same way, for the whole trial.

**Fix.** `apply` hashes the file itself before a run that has waited for over 0.1 s. If that fails it subscribes again, so the node mends the value or reports a gap. To ask the node a second time would not do, since it may have evicted the value meanwhile.
A canary goes back to its own saved copy, which has a checksum.

**Cost.** A large order that waits is hashed twice.

**Test.** `Backlog` in `tests/cluster/test_apply_jobs.py`, and `test_a_large_value_whose_file_is_damaged_during_the_trial_comes_back_whole` in `test_way_back.py`.
