# A returning node served an older approved table

**How it showed.** A standby had replaced a table and deleted a key, and was then revoked. The first owner took the topic back with `--accept-risk`. A node that had been off for longer than retention gave the older table and the deleted key for about 0.1 s, and its `apply` installed both for good.

**Found by** a model that had not written the code, on real daemons.

**Cause.** So that a thief's false stamp could not stop a topic for ever, the gate ignored the tree of a revoked controller whose table was incomplete. A table that is merely on its way looks the same. A successor that began empty lost those ranks on every node. And a read that named one keeper did not ask whether the node was current on the other keepers' streams.

**Fix.** A missing tree now blocks the values that it may outrank, until they are published again: see [the decision](../one-verdict-on-approvals.md). An answer's age covers every controller that may have ranks.

**Cost.** After a false stamp, nodes that lack the tree withhold the other controllers' earlier values. They can be published again with the approvals that they had.

**Tests.** `ARevokedOwnersRanksCountWhileANodeFetchesThemAndOnceTheyAreLost` and `ApprovalChurn` in `tests/standby`.
