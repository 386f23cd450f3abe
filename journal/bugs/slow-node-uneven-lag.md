# A slow node fell more than a second and a half further behind on one source than on another

**How it showed.** `SlowNode.FallsBehindOnAllSourcesAlike` failed with 1,510 ms against its bound of 1,500, after changes that only shifted the timing of other frames.

**Found by** that test.

**Cause.** A source waited only once another seemed 500 ms further behind, and those lags are estimates. Over ten seeds the true gap was up to 1,130 ms before those changes, and up to 1,510 ms after them.

**Fix.** It waits from 300 ms on. The gap is now at most 890 ms over the same seeds.

**Cost.** At a node whose links are full, a source begins to wait for another 200 ms sooner.

**Test.** That test, unchanged.
