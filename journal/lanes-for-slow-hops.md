# Lanes for slow hops

**The problem.** On 1,024 nodes the busiest controller's messages were 17 s late at every machine, while most others took a fraction of a second. Slow machines could explain that, but so could a window.
We had written that no loop spans the torus. With two faults beside a controller that is false: some of its neighbours then need the tree that leads round a whole ring.

`bench/slow-hops.toml` shows it on one machine, with a ring of 16 and hops of 12 ms, and with bandwidth to spare. Each row is one run on a 32-vCPU AMD EPYC (Zen 5) VM.

| | p99, ms |
|---|--:|
| 5244d55 | 32,282 |
| bca68e1 | 32,584 |
| with round trips, and windows reported at an eighth of the lane | 35,201 |
| and lanes that grow after laps of up to 250 ms | 2,662 |
| the same with 600 ms, and 40 MiB more | 368 |
| crowded time counts for an eighth | 1,310 |
| and laps of up to a round trip across the torus are quick, which we chose | 699 |
| the same, with a quarter in place of an eighth | 726 |
| after the changes below (3e7cee7) | 593 |

**The cause.** A lane grew only if it was used up within 100 ms, and the slowest source gave its bytes away. A source that its lanes hold back takes one loop for each lap, so it looked slow.
A trace of the widths showed worse: when the faults began and stalled it, it was cut from 546 KiB to 34.

**What tells the two apart** is that a quiet source's lanes are empty. Our first try divided a lap by four if any decision in it had left three lanes crowded. The stalled source was still robbed,
since it made no decisions. Now the source's clock runs slowly for as long as its lanes are crowded. Three lanes are more than two liars can fill.

We judged some of those tries by a figure that was wrong. The lab's subscribers are fed only so much in a turn, so with such long turns they lag, and a short drain reported delivered messages as missing.

**More memory would be simplest.** Lanes are mostly empty, so they could be promised more than exists and narrowed in need. We did not build that: a liar could then force the narrowing.

**Reporting windows sooner** took p99 from 277 to 176 ms with hops of 6 ms, where the widest lanes gave 180.

## A storm took it all

On 128 nodes a storm then kept the other controllers waiting for 9.2 s at p99. Its laps are so short that every source is much slower, and gives. So a source that would itself be short now gives only down to
about the taker's width, which brought that figure to 3.1 s. A review found that we had overshot: two busy sources could then keep a storm at 34 KiB for good. The limit is now twice the taker's present width, which has
not yet run on many machines.

## What is left

A node that catches up gives each source about the same window, so the busiest catches up last. With little capacity to spare, it once fell out of a retention of 13 s.
Favouring the largest backlog would mend that, but a storm has the largest backlog too.
