# One compromised controller kept every node from being ready

**How it showed.** A controller signed one false stamp. Every node then said `catching-up` until that controller had been revoked and its successor had started, although the other streams were whole. One `end-epoch` on that controller had the same effect.

**Found by** the independent check, whose rogue was then muted. The second way was found by reading.

**Cause.** A node is [not ready while it lacks state](ready-without-state.md), so that an operator does not replace the last nodes that have it. But no node can have the table that a false stamp names. And one stream's end of the epoch counted for the whole node.

**Fix.** A node that has followed a stream entry by entry knows when a stamp is false. It saves that finding in `false-stamps`, and no longer waits for that controller's state. At level 4 the sentinels state their findings, so a node that has had a gap believes three of them. A finding outlasts later true stamps, or the attacker could switch readiness on and off.

The next epoch needs a receipt from every running controller, so the whole node is unready only once all have ended this one. In both cases the source's own keys are still refused, and `status` calls its stream stalled.

| rejected | why |
|---|---|
| Excuse any state that a quorum of the sentinels lack | State that is left on a few nodes looks the same, and the operator would replace those nodes. |
| Let a sentinel repeat the finding of three others | A wrong finding could then never end. |

**Cost.** A statement has one more byte for each stream while any is blamed. A node that has had a gap since the false stamp stays unready at level 3, or once fewer than three sentinels remember it.

**Tests.** `FalseStamp.KeepsNoNodeFromBeingReady` in `tests/standby`, `tests/cluster/test_false_stamp.py`, `test_one_controller_that_ends_the_epoch…` in `tests/cluster/test_renumbering.py`, and the flood `rows-wanted` of the independent check.
