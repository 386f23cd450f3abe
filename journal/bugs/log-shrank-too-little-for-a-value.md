# A log that had filled its disk shrank just too little for a large value

**Found by** a cluster test that failed now and then.

**How it showed.** In 2 of 24 runs the node never got a value of 15.0 MiB. In the one that was traced, it had room for 14.9.

**Cause.** By reading: the log was asked to leave exactly the margin that the allocator needs, and the two count bytes differently.

**Fix.** It is asked for an eighth of the margin more.

**Cost.** That much less history on a full disk.

**Test.** `test_a_log_that_has_filled_its_disk_makes_room` in tests/cluster/test_large_values.py, which showed it only by chance.
