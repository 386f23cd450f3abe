# One start with a wrong clock kept a controller `recovering` at every later start

**How it showed.** A controller started with its clock ten years ahead while two neighbours were up. It was then replaced. With all nodes healthy it said "bring up the others", and each start needed `force-recovery`.

**Found by** an independent tester.

**Cause.** The first bid was the time in milliseconds. Two neighbours had noted it, and two neighbours' word raises a bid by only 2^24 in a round, since they may lie.

**Fix.** A bid is the highest incarnation on the controller's disk plus a step of under 2^16. The clock sets only that step.

**Cost.** A controller on an empty or old disk needs a second round, which begins after 100 ms.

**Test.** `tests/sim/bid_test.cc`.
