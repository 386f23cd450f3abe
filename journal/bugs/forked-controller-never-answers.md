# A controller that had become `forked` never answered the publishes that it had admitted

**How it showed.** An old copy of a controller admitted a publish, and then learnt that it had been replaced. The client waited for ever.

**Found by** a review, and then shown by the test.

**Cause.** A publish was answered only when its seq was on disk, or when the daemon stopped.

**Fix.** A forked controller answers them *unknown*.

**Cost.** None.

**Test.** `ReplacedController` in `tests/cluster/test_consensus.py`.
