# A node skips by itself

**This stands.** It replaces the default that [holes and gaps](holes-and-gaps.md) chose.

## The problem

A node that was away for longer than its neighbours keep their logs stopped, said `behind-retention`, and waited for `toruscast skip-gap`.
In five runs of a week of a site's faults, on 27 and 64 nodes with short logs, 11 reimages of 11 needed that command, 39 times in all. So did 14 of 18 long absences, 61 times.
At 15 failures a day on 4,096 nodes, with a day for each repair and logs of minutes, nearly every repaired node would need it.

## The options

| option | verdict |
|---|---|
| Keep the stop. | The operator knows nothing that the node does not. The entries are gone from three of its trees either way. |
| Skip only on an empty disk. | It is one more special case, and leaves 14 of the 25 stops. |
| Skip by default, and leave the consent with each reader. | Chosen. The evidence for a skip is unchanged: three trees must say that they lack the entry, and it must have settled. Subscribers are told of the gap as before. |

`skip_gaps = false` stays, for an archive that is better seeded from another copy than left with a gap.

## What it costs

- A compromised controller and one liar can cause a reported gap in that controller's own stream without anybody's consent.
- The stop was the operator's only sign of a skip. So the daemon now writes a line for each, and counts them in `log.skips` and `toruscast_log_skips_total`. No alert fires on them, since most repairs cause one.
- The stop was also how the lab noticed a node that fell past retention while logs were trimmed: its messages went missing. The lab now runs the default, and fails a run in which any node has skipped, unless the scenario has `allow_skips`.

## A connected node among three faults

[Such a node](bugs/node-among-faults-falls-past-retention.md) now has a gap where it used to stop. No rule can keep its messages. Take two histories. In one, a healthy node is stalled by three faults, and reports that it stands still.
In the other, one liar sends the same reports. The controller gets the same frames in both. If it waits in the first, then one liar stops every publisher in the second, which is within the budget and breaks the promise of delivery.
If it does not wait, a bounded log is trimmed in the end. The first history is past the budget, where the brief allows a stall, so the controller goes on.
The argument does not cover a quiet stream that a busy one pushes out of the logs, and [that was fixed](bugs/stalled-stream-trimmed-by-a-busy-one.md).
