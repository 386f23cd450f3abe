# The peak on 4,096 nodes

**The problem.** On 128 machines of 8 cores, 0cfc4eb held half of the peak with retention off, and took 22% of it with retention on. Nobody had seen 4,096 nodes carry 3,000 orders a second.

## The questions, written before the hire

One machine has a 128th of a core for each of 4,096 nodes, which carries about ten messages a second. So it can answer none of these.

1. Do 4,096 nodes on a quarter of a core each take the peak for 60 s, with retention on? If not, what runs out: the nodes' cores, the tunnels' packets or bytes, or the disks?
2. Which length of turn is best there, and what does a turn cost?
3. Is the busiest controller still held back at 25 hops, as the load begins or in a burst?
4. Do nodes stay `ready`, and lose nothing, while machines are paused, slowed and switched off? How quickly do those catch up?
5. Does the whole torus come back by itself from a power cut under load?
6. How much of the wait is the machines' own? The floor shows that.

A hire of four machines comes first. It asks only whether the scripts work, and whether the lab can rejoin after a real power cut.

## What we found before the hire

A rig of the controller's logic alone, with rounds of 300 ms, predicted that the hire would be wasted. The figures are the busiest controller's longest backlog, as time at its rate of 7.5 MB/s.

| | before | with the history window |
|---|--:|--:|
| logs of 176 MiB: the peak from a quiet start, for 10 s | 7.0 s, and growing | 0.4 s |
| ... beginning with 3 times the peak for a second | 9.0 s | 2.4 s |
| logs of 8 GiB and rounds of 500 ms: that burst | 1.9 s | none |
| ... rounds of 900 ms | 2.7 s | 2.1 s |

**An equal share starves the busiest controller.** It sends a quarter of the load, and might lead by a fortieth of half the logs: 1.4 MB for each round. Shares in proportion to recent traffic were the first idea. But when one controller
is stopped the others' parts grow, and each could take half of the history in turn. What moves a message towards being trimmed is all that is logged after it, so the **history window** counts that.
What no report has covered still stays within one share, since all 40 may burst at once. That is why short logs still slow a start.

**Being held back made itself last.** A controller that had to wait marked its entries, and every node then pulled them. On a simulated 44x3x3 that raised the time from the acknowledgement to the last node from 100 to 280 ms, which back-pressure reads as lag.
Marking only when the nodes lag took the p50 from 320 to 139 ms by itself. We then asked for two such rounds, since a burst's first report shows no rate.
With long logs, a burst of three times the load was not held back there, before or after; that torus had only four controllers and 900 messages a second.

**The four machines showed a third fault** ([1](../bench/fleet/reports/rehearsal-3000.json), [2](../bench/fleet/reports/rehearsal-release-3000.json), [3](../bench/fleet/reports/rehearsal-outages-1500.json)). The liar held the busiest controller 8 s behind.
A slow node was let go once it lacked 2 s of *all* streams' bytes in one stream. Now it is 2 s of that stream, which takes the rig's controller from 1.5 MB/s to over 9.5.

Their profile also gave 11% of a machine to our LZ4 decoder. Its fields were loaded again after every copy. Inlining it whole took it from 2.4 to 1.35 times the library's time. Copying two strides before the loop gained nothing.

## The answers

All 15 runs are [below](#the-runs). The hire lasted 14 minutes.

1. **No.** The cores ran out, and not the tunnels. In each of the product's runs at the peak 8 to 23 machines had a core or more withheld, and up to 4.5. Back-pressure passes over only eight machines' worth of nodes, so it followed the others of them. Which machines those were changed from run to run.
2. The nodes' own choice of turn uses up whatever there is: 5.6 of 8 cores at 300 orders a second, 6.9 at 1,500 and 7.4 at 3,000. At the peak a node waited for a core for over half of the time.
   Fixed turns of 10 ms did better, in one pair of runs: the median machine's p99 was 1.9 s, against 4.8.
3. **Yes,** for the reasons below. The burst was beyond the machines, so it answered nothing.
4. Nothing was lost, and machines caught up at 1.9 to 4 times the live rate. That was at 600 and 1,000 orders a second. Up to 119 nodes were not `ready` for a time.
5. Yes. Every node was ready and had caught up within 6.2 s of its start.
6. We cannot say. The floor does not compress, and its one tree goes through the starved machines, so it fell further behind than the product without back-pressure.

## What we mended afterwards

At a third of the peak, a few bad seconds left the busiest controller at 40 orders a second for the rest of the run, on machines that had taken 350. Its `status` named the liar, which we now think was not the cause.
The rig shows the same course with two healthy nodes whose reports get through only every 2.5 s, as they do beside dead nodes. Three rules worked together:

- A controller that only waited for reports took that for an overload, and measured its own ramp as the cluster's capacity. Now the pace-setter must lag.
- The other controllers had seen no overload, and used more than half of that capacity. So this one was left a fortieth of the half. Now it keeps half of its own rate.
- Below the declared rate it waited for nodes that lacked one small share, although the logs had many times that. Now their position must be old too.

Together they take the rig's backlog after a minute from 11,900 messages to none. We did not measure them apart, except that a test without the history window goes from 10 MB in a minute to over 47.

A profile at the peak gave 11% of a machine to signature checks, against 0.4% in the burst, which had long logs. Controllers that were a quarter of their short logs ahead of the quorum asked the sentinels to speak at once, so a cluster that lagged got more work.
They now ask only if that quarter lasts under 2 s. The gain is not measured.

## The questions for the next hire

1. With these mends and the cheaper turns, which rate holds for 60 s, for real orders and for random bytes?
2. Does the busiest controller now recover while machines fail, and do the signature checks fall to the sentinels' usual 16 a second?
3. Is a burst taken at once if the machines can carry it, such as 1,500 orders in a second?
4. The busiest stream had up to 192 undecided entries on a relay, of a window of 256. Does that window bind behind a starved machine?

## The runs

They are of 4778f6b, one of each. [bench/SCALE.md](../bench/SCALE.md) explains the columns.

### Load

| run | s | taken | last node | outside the slowest 2% | the median machine | cores a node | MiB | starved machines | wrong / missing |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [first-orders-300](../bench/fleet/reports/first-orders-300.json) | 10 | 100.0% | 102 / 280 | 95.1 / 182 | 49 / 122 | 0.102 | 30.9 | 31 | 0 / 0 |
| [first-orders-1500](../bench/fleet/reports/first-orders-1500.json) | 12 | 100.0% | 5,228 / 12,419 | 4,975 / 12,419 | 153 / 12,296 | 0.149 | 35.8 | 21 | 0 / 0 |
| [first-orders-3000](../bench/fleet/reports/first-orders-3000.json) (failed) | 15 | 79.1% | 16,572 / ∞ | 16,572 / ∞ | 775 / ∞ | 0.164 | 36.5 | 14 | 0 / 0 |
| [first-release-3000](../bench/fleet/reports/first-release-3000.json) | 15 | 22.1% | 2,909 / 14,707 | 2,909 / 14,707 | 1,807 / 14,561 | 0.114 | 33.8 | 23 | 0 / 0 |

`first-release-3000` is 0cfc4eb, whose lab reads no data. It sent nothing after its 15 s, while the others had 20 s more to send their backlog. A run has *failed* if a backlog was left even then.

### What ran out

| run | s | taken | last node | outside the slowest 2% | the median machine | cores a node | MiB | starved machines | wrong / missing |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [first-lifted-1500](../bench/fleet/reports/first-lifted-1500.json) | 12 | 100.0% | 734 / 5,334 | 291 / 2,270 | 147 / 608 | 0.149 | 33 | 13 | 0 / 0 |
| [first-lifted-3000](../bench/fleet/reports/first-lifted-3000.json) | 12 | 100.0% | 7,404 / 15,768 | 3,444 / 12,419 | 576 / 4,829 | 0.174 | 38.3 | 9 | 0 / 0 |
| [first-lifted-3000-10ms](../bench/fleet/reports/first-lifted-3000-10ms.json) | 12 | 100.0% | 3,310 / 13,582 | 2,362 / 10,592 | 452 / 1,880 | 0.161 | 36.8 | 9 | 0 / 0 |
| [first-lifted-3000-10ms-calm](../bench/fleet/reports/first-lifted-3000-10ms-calm.json) | 10 | 100.0% | 2,557 / 10,487 | 1,526 / 5,718 | 390 / 1,252 | 0.159 | 35.6 | 8 | 0 / 0 |
| [first-long-logs-3000](../bench/fleet/reports/first-long-logs-3000.json) | 12 | 68.8% | 6,130 / 15,002 | 4,078 / 13,183 | 585 / 9,589 | 0.157 | 35.4 | 22 | 0 / 0 |
| [first-no-data-3000](../bench/fleet/reports/first-no-data-3000.json) (failed) | 15 | 89.2% | 12,054 / ∞ | 12,054 / ∞ | 364 / ∞ | 0.152 | 37.1 | 10 | 0 / 664 |
| [first-burst](../bench/fleet/reports/first-burst.json) | 6 | 100.0% | 3,549 / 4,687 | 2,582 / 4,549 | 1,677 / 4,504 | 0.0598 | 36.1 | 2 | 0 / 0 |
| [first-floor-3000](../bench/fleet/reports/first-floor-3000.json) | 8 | 100.0% | 11,243 / 15,925 | 9,978 / 12,174 | 92.4 / 3,181 | 0.0442 | 48 | 55 | 0 / 0 |

| runs | differ in |
|---|---|
| `lifted` | Back-pressure is off, through a guaranteed rate of 10 MB/s. `10ms` fixes the length of a turn, and `calm` has no faults. |
| `long-logs` | The default retention. What was not sent within the load was abandoned. |
| `no-data` | The subscribers take no data. Its 664 missing deliveries are those of a starved machine that was still behind when the run was ended. |
| `burst` | 9,000 orders in one second, from a quiet start, with the default retention. That is over three times what these machines carry. |
| `floor` | [One copy down one tree](../docs/development/lab-fleet.md#the-floor), with no compression, cryptography or vote. |

The cores ran out. In `first-lifted-3000` a machine kept 7.4 of its 8 busy. On one of them the daemons took 80% of the time, the lab 6%, and the network's tunnel 6%.

**How much of the wait is the machines'.** Two figures hint at it, and neither is a clean measure. The median machine's p50 is half of the last node's at 300 orders a second, and a seventh of it in `first-lifted-3000-10ms`;
the slowest machines were the starved ones. And the floor fell 11 s behind at the peak too, though it sends twice the bytes between machines.

### Machines that fail

27 scattered nodes are dead throughout. A machine has 32 nodes. What came due at a machine without power was never sent, and so counts as not taken.

| run | what happened |
|---|---|
| `outages` | A machine with a controller lost its power for 4 s. Later a second one's packets were delayed by 50 ms for 6 s, and a third's nodes were paused for 3 s. |
| `gap` | That machine lost its power for 16 s, which is longer than this run's logs of 32 MiB last. With `skip_gaps`, its 32 nodes reported a gap and went on. No other node had one. |
| `blackout` | All machines lost their power under load, with their unsynced writes. |

| run | s | taken | last node | outside the slowest 2% | the median machine | cores a node | MiB | starved machines | wrong / missing |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [first-outages-1000](../bench/fleet/reports/first-outages-1000.json) | 45 | 99.2% | 546 / 33,583 | 308 / 33,583 | 104 / 33,250 | 0.132 | 36.8 | 23 | 0 / 0 |
| [first-gap-600](../bench/fleet/reports/first-gap-600.json) | 32 | 97.1% | 249 / 1,100 | 199 / 435 | 81.8 / 228 | 0.123 | 35.2 | 22 | 0 / 0 |
| [first-blackout-1000](../bench/fleet/reports/first-blackout-1000.json) | 55 | 89.6% | 402 / 3,584 | 184 / 551 | 97.8 / 287 | 0.138 | 34.8 | 11 | 0 / 0 |

| run | hosts | fault ended, s | nodes | caught up: p50 ms | max ms | slowest msg/s | times the live rate | longest wait of a healthy node, ms | stalled nodes |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [first-outages-1000](../bench/fleet/reports/first-outages-1000.json) | 33 | 8.25 | 32 | 2,943 | 3,238 | 2,034 | 2.05 | 33,955 | 4,067 |
| [first-outages-1000](../bench/fleet/reports/first-outages-1000.json) | 70 | 38 | 32 | 1,760 | 2,015 | 1,917 | 1.94 | 33,955 | 4,067 |
| [first-gap-600](../bench/fleet/reports/first-gap-600.json) | 33 | 19.2 | 32 | 3,766 | 3,998 | 2,461 | 4.05 | 1,441 | 46 |
| [first-blackout-1000](../bench/fleet/reports/first-blackout-1000.json) | 121 of them | 6.47 | 3,846 | 716 | 6,129 | 19 | 0.0189 | 3,981 | 140 |
| [first-blackout-1000](../bench/fleet/reports/first-blackout-1000.json) | 7 of them | 7.49 | 221 | 1,375 | 3,842 | 290 | 0.289 | 3,981 | 140 |

Nothing that was acknowledged was lost. But healthy nodes did wait over a second, and 119, 1 and 105 of them were at some time not `ready`. In `outages` back-pressure held the busiest controller up to 34 s behind, and the others' longest wait was 4.4 s.
After the blackout there was little to catch up on, so its rates mean nothing.
