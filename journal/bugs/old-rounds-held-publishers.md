# Old rounds of the roll call held publishers after an overload

**Found by** seed 3411 of the simulator, when its orders began to wait for the quorum.

**How it showed.** A block of eight nodes had been short of cores. Once it had caught up, a new message still waited at its controller for over 100 ms.

**Cause.** Each level of the block's trees held a call of another old round. A node began at most one round in 40 ms, so each of those cost the newest round another 40 ms. Until that round ended, the controller took the block to be lagging.

**Fix.** A node may make up for three rounds at once, if its parent has waited for its last answer. The slowest delivery of that seed is now 21 ms.

**Cost.** A lying parent can get three more rounds after a pause. The steady limit is still 25 a second.

**Test.** That seed, in `tests/sim/failed_seeds.txt`, and `ANodeThatHasBeenSlowMakesUpForAFewRounds` in `tests/rollcall/clerk_test.cc`.
