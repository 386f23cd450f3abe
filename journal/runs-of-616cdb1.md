# The runs of 616cdb1 on 4,096 nodes

This was the page on scale before the data path was rebuilt. [bench/SCALE.md](../bench/SCALE.md) has the present runs.

**4,096 real daemons on 128 shared machines held 2,000 orders a second for a minute, on 0.10 core and 37 MiB each. They did not hold the peak of 3,000, in any of three runs.**
At the peak every order was taken and none was wrong, but four to six machines never got them all. 0cfc4eb took a quarter of that load on the same machines.

The runs are of 616cdb1. Each has 40 controllers, orders in real formats, and a liar and a paused node beside the busiest controller. The daemons have their defaults, except that a log keeps only 176 MiB, in segments of 16,
since 32 logs share a disk of 8 GiB. That is under 20 s of the peak. A subscriber on every node reads every byte, and the lab [compares it](../docs/development/lab.md) with what was sent.

Times are p50 / p99 in ms, from when a publish was due until it was on the last healthy node's disk. Each name links to its report, which has the command. No run of these machines is left out.

**The machines** were shared cloud VMs with 8 AMD EPYC cores, so a node has a quarter of a core at most. A machine counts as *starved* if its hypervisor withheld a core or more.
*Cores a node* is the daemon's mean. The lab, whose subscribers also decompress the orders, took another 0.02 for each node at the peak.

## The peak

| run | s | taken | last node | outside the slowest 2% | the median machine | cores a node | MiB | starved machines | wrong / missing |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [final-peak-1](../bench/fleet/reports/final-peak-1.json) (failed) | 60 | 100.0% | 8,426 / ∞ | 8,426 / ∞ | 237 / 44,371 | 0.113 | 44.3 | 11 | 0 / 1,259,555 |
| [final-peak-2](../bench/fleet/reports/final-peak-2.json) (failed) | 60 | 100.0% | 18,488 / ∞ | 18,488 / ∞ | 284 / 34,946 | 0.122 | 44.6 | 14 | 0 / 3,615,542 |
| [final-peak-3](../bench/fleet/reports/final-peak-3.json) (failed) | 60 | 100.0% | 21,678 / ∞ | 21,678 / ∞ | 307 / 45,263 | 0.125 | 44.7 | 16 | 0 / 4,640,502 |
| [final-release-3000](../bench/fleet/reports/final-release-3000.json) | 12 | 24.8% | 3,620 / 12,054 | 2,203 / 12,054 | 1,588 / 11,934 | 0.117 | 34.4 | 18 | 0 / 0 |

- The machines that fell furthest behind mostly took 7 to 17 ms for a write, where the mean was 2, and had lost up to 3.3 cores. On three or four of them nodes fell past retention, and said so.
  [Back-pressure](../docs/design/back-pressure.md#the-rule) does not save so few nodes below the declared rate.
- It did hold back the busiest controller, which sends a quarter of the load. Its orders came up to 35 to 45 s late, and the last were taken only after the minute.
- Every healthy node was at some time not `ready`.

`final-release-3000` is 0cfc4eb, whose lab reads no data. It sent nothing after its 12 s, while the others had 20 s more to send their backlog.

## Other loads

| run | s | taken | last node | outside the slowest 2% | the median machine | cores a node | MiB | starved machines | wrong / missing |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [final-orders-2000](../bench/fleet/reports/final-orders-2000.json) | 60 | 100.0% | 620 / 3,514 | 277 / 949 | 172 / 344 | 0.104 | 37.4 | 15 | 0 / 0 |
| [final-orders-1500](../bench/fleet/reports/final-orders-1500.json) | 10 | 100.0% | 422 / 1,496 | 330 / 930 | 161 / 288 | 0.113 | 33.2 | 24 | 0 / 0 |
| [final-random-600](../bench/fleet/reports/final-random-600.json) | 12 | 100.0% | 4,504 / 8,426 | 244 / 826 | 149 / 251 | 0.112 | 34.8 | 31 | 0 / 0 |
| [final-burst](../bench/fleet/reports/final-burst.json) | 6 | 100.0% | 1,007 / 1,496 | 504 / 1,156 | 282 / 726 | 0.038 | 32.7 | 4 | 0 / 0 |

| run, one of each | |
|---|---|
| `orders-2000` | The highest rate that held; none between it and 3,000 was tried. All had arrived 0.4 s after the load. 34 nodes were at some time not `ready`. |
| `random-600` | Bytes that do not compress, at the only rate tried. One machine lost 4.2 cores and fell 8 s behind. |
| `burst` | 3,000 orders in one second, from a quiet start, with the default retention. It was not taken at once: the controllers were held back for 2.5 s between them. |

![MB/s to the last healthy node against MB/s offered](../bench/fleet/goodput-4096.svg)

![p50 and p99 of a node's own wait against hops from the controller](../bench/fleet/hops-4096.svg)

## How much of the wait is the machines'

A node that lacks cores on so deep a torus takes a turn every 10 ms, and not every 1.25. For such turns, hops of 1 ms and commits of 2 ms, [`toruscast-lab project`](../lab/README.md#projections) simulates 184 / 198 ms to the last node.
That is two thirds of the p50 of `orders-2000` outside the slowest machines. The two slowest machines then more than double it.

So the model is a third too low at best, and we give no projection to real hardware or to 32,768 nodes.

## Machines that fail

**This commit has not been run with failing machines at this size.** These runs are of 4778f6b, at 600 and 1,000 orders a second, with 27 scattered nodes dead throughout.

| run | hosts | fault ended, s | nodes | caught up: p50 ms | max ms | slowest msg/s | times the live rate | longest wait of a healthy node, ms | stalled nodes |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [first-outages-1000](../bench/fleet/reports/first-outages-1000.json) | 33 | 8.25 | 32 | 2,943 | 3,238 | 2,034 | 2.05 | 33,955 | 4,067 |
| [first-outages-1000](../bench/fleet/reports/first-outages-1000.json) | 70 | 38 | 32 | 1,760 | 2,015 | 1,917 | 1.94 | 33,955 | 4,067 |
| [first-gap-600](../bench/fleet/reports/first-gap-600.json) | 33 | 19.2 | 32 | 3,766 | 3,998 | 2,461 | 4.05 | 1,441 | 46 |
| [first-blackout-1000](../bench/fleet/reports/first-blackout-1000.json) | 121 of them | 6.47 | 3,846 | 716 | 6,129 | 19 | 0.0189 | 3,981 | 140 |
| [first-blackout-1000](../bench/fleet/reports/first-blackout-1000.json) | 7 of them | 7.49 | 221 | 1,375 | 3,842 | 290 | 0.289 | 3,981 | 140 |

In `outages` one machine lost its power, one was slowed and one was paused. In `gap` a machine was off for longer than the logs lasted, and reported a gap. In `blackout` all lost their power, and came back by themselves within 7 s.
Nothing that was acknowledged was lost. But healthy nodes waited over a second, and up to 119 were at some time not `ready`. [The journal](peak-on-4096-nodes.md#the-runs) has those runs in full.

## Other runs

The journal has the trials on 1,024 nodes [that chose the defaults](holding-the-peak.md), [earlier ones](starved-machines.md), and [runs of older commits](earlier-runs-on-many-machines.md) on 27 to 4,096 nodes.
