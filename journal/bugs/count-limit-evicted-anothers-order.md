# One controller's many small values evicted another's only large order

**Found by** an independent test of the fixes to large values. No release had this bug.

**How it showed.** 4,150 values of 66 KB from one controller evicted the other's one order of 300 MB on every node, far below `retain_value_bytes`.

**Cause.** [A new value was made to wait at 4,096 values](large-values-passed-their-limit.md) by the path that evicts from the source with the most bytes.

**Fix.** The source that takes the most of what is short gives way.

**Test.** `Eviction.AtTheLimitOnTheirNumberTheSourceWithTheMostValuesGivesWay`.
