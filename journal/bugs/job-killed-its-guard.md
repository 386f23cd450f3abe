# A job that killed its own session stopped `apply`

**How it showed.** A job cleaned up by killing every process of its session. `apply` said that its guard was killed, exited, and launched the job again at each start.

**Found by** reading, in an independent test of the clients.

**Cause.** The guard led the program's session.

**Fix.** A process that ends at once makes a new session, and starts the program in it as the guard's child.

**Cost.** One more copy of the guard's page tables for each run. An order that runs `true` took 3.6 to 3.8 ms, against 3.0 to 3.6 ms before and 2.2 ms with the `apply` of 0.2.0. Those are three alternating runs of 500 orders each, on four shared cores.

**Test.** `test_nor_does_one_that_kills_its_session` in `tests/cluster/test_apply_jobs.py`.
