# Orders that `apply` passes over

**The problem.** A node now [skips by itself](skipping-by-default.md), and a unit that is to come back with no operator gives `apply` the option `--accept-gaps`. The only trace of the orders in such a gap was then a line on standard error.
`check` said nothing, no metric moved for a gap in the node's own trimmed log, and a publisher heard `not-begun` for ever.

**What it does now.** `apply` reports the gap's seqs to its node. The node counts them in `apply_skipped_total`, `check` names the count, and an order in the latest gap has the result `failed`.

| question | options | chosen, and why |
|---|---|---|
| Does `check` warn? | For ever, for a while, or not. | It stays OK and says so. Most repairs cause a gap, and nothing is left to mend. A warning for ever needs an operator, and one for a while needs one more timer. |
| How does the publisher hear? | A failure under the gap's last seq, or a range. | A range. The last seq may be a value, or an order that has succeeded, whose true result would be overwritten. |
| How does the report travel? | A new extension, a connection of its own, or text in a field that exists. | Text, under seq 0. Release 0.3.0 ignores that and hangs up at an extension, and `apply` must go on reporting if its node is rolled back. The reporter's own connection also sends it again after a loss. |

The node keeps one range for each program and source, in memory. An order in an earlier gap, or after a restart of the daemon, shows as `not-begun` again. It never shows as succeeded.
A new cursor that begins at the present reports no gap, since the orders before it may well have run.

The same kind of text marks a deletion that left the program nothing to undo. It succeeds, but `apply_succeeded_total` no longer counts it as a command.
