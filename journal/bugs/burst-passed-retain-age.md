# The start of a burst pushed a slow node past `retain_age_s`

**Found by** an independent test of back-pressure.

**How it showed.** With an age of 10 s, a node that took 2.5 times the declared rate lost messages when a publisher began at full speed.

**Cause.** The age bounded the backstop only of a node that had already reported a lag.

**Fix.** Any other node is taken to manage the declared rate, or the rate that it has shown if that is more.

**Cost.** With a short age and a low declared rate, a burst waits for its first reports.

**Test.** `Backstop.TheStartOfABurstStaysWithinTheAgeOfRetention`.
