# Lanes without a clock, and fewer allowances

**The problem.** Once a [scheduler](flow-control.md) set each source's share of a link, the lanes only had to bound memory. Their allocator still timed laps, looked for givers,
slowed its clock for crowded lanes and read the round trip. It had been corrected four times. It now divides the shared memory by what each source has lately decided,
as [windows.md](../docs/design/windows.md) describes.

Each figure is one **simulated** run of `toruscast-lab replay --without-faults`, with the load cut to the time shown. Times are p99 in ms.

| scenario | load, s | laps | claims | `wire_ratio` |
|---|--:|--:|--:|---|
| `lanes.toml --pace-us 3000` | 3 | 25.1 | 25.1 | 1.351, 1.357 |
| `burst.toml` | 3 | 5.8 | 5.8 | 1.484, 1.485 |
| `peak.toml` | 1.5 | 6.3 | 6.3 | 1.587, 1.601 |
| `deep.toml` | 1 | 8.1 | 8.1 | 1.588, 1.606 |
| `storm.toml` | 0.5 | 5.7 | 5.7 | 1.373, 1.373 |
| `storm-others.toml --hop-us 1000 --pace-us 2000` | 0.7 | 36.3 | 34.3 | 1.335, 1.334 |
| `slow-hops.toml` | 1.5 | 391 | 331 | 1.305, 1.381 |
| the same with `--dead 1,3 --from-s 1` | 2.5 | 593 | 277 | 1.282, 1.366 |
| and with `--pace-us 40000 --rate-scale 0.7` | 3 | 1,009 | 447 | 1.279, 1.378 |
| `slow-hops.toml` at 0.7 of its rate and half its hop, with a storm of 1.5 s from node 64 | 2 | 673 | 729 | 1.234, 1.246 |
| `overload/storm.toml --mbit 100`, the others | 5 | 97 | 98 | 1.127, 1.131 |
| `overload/steady.toml --mbit 100`, the mean of six seeds | 3 | 1,633 | 1,721 | 1.125, 1.137 |

**The price** is that lanes are narrowed more often, and their undecided copies are sent again. Where hops are slow that is 6 to 8% more bytes. In the last row goodput fell from 9.72 to 9.37 MB/s, and p50 rose from 346 to 397 ms.

## What we tried

- **The square root of each claim** gave the quiet sources too much. With claims that began at twice the least share, the third `slow-hops.toml` row was 1,278 ms.
- **Counting a crowded source's bytes eight times** was meant for a source that its lanes hold back. With square roots it made the second such row 972 ms in place of 626, so crowdedness went.
- **Claims that begin at 1.5 times the least share** gave 678 ms in the third row, where the least share itself gave 455.
- **Narrowing only by a third** let a storm that came first keep a busy source at its least share for good. So a source that lacks a third of its due has all the others narrowed, and claims are capped.
- **Narrowing only for such a source** is a line shorter, and cost 3.5 to 4.5% more bytes than laps on slow hops. But a storm may then stay at two thirds of its due, and the row with the storm was 811 ms.
- **Judging claims after they had faded** could narrow the lanes of a source that was alone.
- We did not build narrowing by not renewing. An idle or stalled source must be narrowed at once anyway, so it would be a second way to do the same thing.

## Allowances

The allowance for reopened windows went, since pulling the same entries over and over already costs a liar only its read budget. It has [since come back](bugs/reopened-windows.md). Proposals are no longer charged, since each goes out once on a connection.
`RateLimit` replaced `TokenBucket`. It says when work may go on, so one time to retry replaced two flags and a poll every 10 ms.

One budget for each neighbour is not enough. An honest neighbour passes on a liar's undecided copies and detours, and a common budget would let that liar stop all else on the link.
The read budget keeps both its parts: without the share one neighbour lengthens every turn, and without the allowance it takes a third of a core for ever.

The checks for room before control frames stay too. Nearly all such frames can be owed without end to a neighbour that never reads, and the others need the check to know that the link is up.
