# A restart let every large value pass that was waiting

**Found by** seed 179 of `sim --slow-nodes`.

**How it showed.** Two nodes that took twice the declared rate never got one value of 3 MB. Their logs had no gap.

**Cause.** A start counts the values that the nodes may still lack as a debt. But its first step took the whole reading of the clock for time that had passed, and so paid that debt at once. That was one of four causes, and the seed failed until all were mended.
Back-pressure also counted a value only once its message was decided. So whenever the gate opened, every value that waited there passed.
A neighbour spares a value that a node asks for. But the slow nodes had not yet reached that value's message, and so could not ask. And it spared only an equal part for each source, while a slow node does not take the sources' values evenly.

**Fix.** No time has passed at the first step. The gate counts the values that are offered, as far as they exceed the room that the nodes keep beyond the window. And a node also spares the values whose messages a connected neighbour has yet to reach. The bound on that is now for all sources together: the limit, and two more values of each.

**Cost.** One controller's values go one at a time once those under way exceed its part of `retain_value_bytes`. By default that is 215 MB with 40 controllers.

**Test.** `Backstop.AStartPaysForNoValueThatASlowNodeStillLacks`, `Values.ThatAreUnderWayCountBeyondTheHeadroom`, and that seed.
