# Retention on a full disk, and with a clock that jumps

This still stands. Both decisions were made by reasoning and by tests, and neither by measurement.

## A full disk

A review gave a node a 24 MiB disk and the default `retain_bytes` of 8 GiB. The log filled the disk, the daemon stopped,
and it could not start again, even with less retention. There were two causes. A start deleted trimmed segments only
after it had written the opening that trims them, and had no room for that opening. And a start asked the state which
entries it still needed before the state had looked at its own files, so every key held back every later segment. All
nodes of a cluster have the same log and usually the same disk, so they all stop together.

| option | |
|---|---|
| Keep a reserve file, and delete it when the disk is full | It is the safest against a crash, but the worst opening is several MiB, which every node would write and hold for ever. |
| Delete all surplus segments first | A crash before the opening is durable would lose the newest entry of an idle source, or the promises in the last segment. |
| Delete first only the surplus segments of which the opening repeats nothing | Chosen. A crash leaves holes only in history that was due to go. A test cuts the power at every step. |

That alone would need an operator to lower `retain_bytes` on every node. So the free space now lowers the limit by itself,
at a start and each time that a segment is prepared, and a running node no longer fills its disk. We hesitated, because
another program that fills the disk now costs history. But the neighbours still have that history, a subscriber is told of
a gap, and the alternative is a node that delivers nothing. A log with `retain_bytes = 0` is an archive, and is never trimmed for room.

## A clock that jumps

Segments were dated by the system's clock. When it was a year ahead for four seconds, all older segments were dropped at
once, and one segment was dated a year ahead. Segments go oldest first, so that one stopped retention by age for a year.

| option | |
|---|---|
| Take a date in the future for the present | Retention goes on, but a jump ahead still drops fresh data. |
| Count only the time for which the node has run | Time is recorded only when a segment begins, so a node that restarts often would never age its log. |
| A monotonic clock while running, and the system's clock across a restart, within bounds | Chosen. A wrong clock costs at most an eighth of `retain_age_s`, once for each time that it is set while the node is down. |

The price is that a node which was down for long keeps its old entries for up to `retain_age_s` after it is back. It cannot tell
a long outage from a wrong clock, and keeping is the mistake that loses nothing.
