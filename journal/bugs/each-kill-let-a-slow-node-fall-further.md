# Each kill let a slow node fall further behind

**Found by** an independent test of back-pressure.

**How it showed.** A node with slow syncs was killed every 5 s, and fell past retention. With clean stops it did not.

**Cause.** Losing the unsynced end of its log counted as losing the log, which earned half a share of slack each time.

**Fix.** Only a loss of more than the log's backlog earns slack. The node then lacked 146 to 161 orders through 25 kills.

**Cost.** None that is known.

**Test.** `Backstop.HoldsHoweverOftenASlowNodeLosesTheEndOfItsLog`.
