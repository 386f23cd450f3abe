# A clock that jumped ahead for four seconds turned off retention by age

**How it showed.** After the clock had been a year ahead and was corrected, the log grew without end.

**Found by** an independent tester.

**Cause.** One segment was dated a year ahead, and segments go oldest first.

**Fix.** [Segments age by a monotonic clock](../full-disks-and-clocks.md). With the tester's script, the logs whose clocks were set a year ahead or back stayed between 11 and 14 MB, like the others.

**Cost.** A node that was down for long keeps old entries for up to `retain_age_s` after it is back.

**Test.** `tests/cluster/test_clock.py`, and `RetentionTest.AClockSetBetweenTwoRunsNeitherHastensNorStopsRetention`.
