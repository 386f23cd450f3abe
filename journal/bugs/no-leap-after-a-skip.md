# A controller's neighbour never leapt after a skip in a burst, and beside two dead nodes the stream stopped

**How it showed.** Under bursts of 64 KB messages, a neighbour of the controller was paused until it was behind retention, and skipped. One of its own neighbours died. It then stayed `behind-retention`, and `skip-gap` changed nothing.
With two of the controller's neighbours dead, no publish was acknowledged until one of them was back.

**Found by** an independent tester.

**Cause.** An earlier fix keeps the staged entries that a leap passes, and put off any leap that would take them past one chain. This node had staged a chain before the gap, and another after it. Those go only once an entry is decided, which took that leap.

**Fix.** A node that has decided nothing since a gap may leap with two chains, which is as much as it may stage.

**Cost.** Up to 4.5 MiB more of memory, until the holes are filled.

**Test.** `LeapOverStagedEntries.AChainOnEachSideOfAGapDoesNotStopTheNextLeap` in `tests/sim/gap_test.cc`.
