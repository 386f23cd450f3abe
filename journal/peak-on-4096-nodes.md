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

[bench/SCALE.md](../bench/SCALE.md) has all 15 runs. The hire lasted 14 minutes.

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
