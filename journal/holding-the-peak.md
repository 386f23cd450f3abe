# Holding the peak on 4,096 nodes

**The problem.** [On 128 machines](peak-on-4096-nodes.md) the cores ran out at the peak. [On 32](starved-machines.md) it held, but the busiest controller waited for 3 to 5 s as the load began,
and a node that lacked cores did not lengthen its turns.

## The questions, written before the hires

They need a quarter of a core for each node, a deep torus, and real links and disks. One machine has that for 128 nodes at most.

32 machines of 8 cores, with 1,024 nodes, are to choose the defaults:

1. Is the pacer's own interval now as good as a fixed 5 or 10 ms, in CPU and in the wait?
2. Is the busiest controller still held back as the load begins, or later?
3. What does each of these gain by itself: gathering for longer or shorter, wider lanes, and the kernel's usual time slice?
4. Do healthy nodes stay `ready` at the peak while a machine is off, paused or slow?

A second hire of 32 asks whether the pacer that the first one led to is as good as a fixed 10 ms, and what a rate over two rounds gains. It also has question 4.

128 machines are to show what only that size can, since a tenth of them are starved at any time:

5. Do 4,096 nodes hold the peak for 60 s, three times? What does 0cfc4eb take on the same machines?
6. Which is the highest rate that holds, for real orders and for random bytes? Is a burst taken at once?
7. What do machines that fail cost the healthy nodes at the peak, and how soon is service back after a power cut of all?

## Back-pressure, in a rig

The rig has the busiest controller's logic alone, at 7.5 MB/s, with logs of 176 MiB and orders that compress to a third. Each round of reports varies by 30%, and one takes twice as long.
The figures are the longest wait of a message in s as the load begins / after that slow round, and then for how many of 30 s there was a backlog. It is one run of each.

| | rounds of 300 ms | 500 ms | 800 ms |
|---|---|---|---|
| before | 0.42 / 0, 0.9 | 1.04 / 0, 2.0 | 2.31 / 1.94, 12.1 |
| A: count room in the logs at the compressed size | 0.03 / 0, 0 | 0.46 / 0.19, 0.6 | 0.98 / 0.74, 5.1 |
| B: keep the trials after a wait that no lagging node caused | 0.40 / 0, 0.7 | 0.84 / 0.60, 2.6 | 2.01 / 1.54, 12.0 |
| C: call at least every 400 ms | 0.42 / 0, 0.9 | 1.04 / 0, 2.0 | 2.31 / 0.94, 16.1 |
| A and C | 0.03 / 0, 0 | 0.46 / 0, 1.2 | 0.96 / 0.94, 14.3 |
| **all three** | 0.03 / 0, 0 | 0.46 / 0, 0.5 | 0.78 / 0, 1.6 |

**A larger first allowance would end the wait, and we did not take it.** A controller may send one share of the logs before any report has come. An eighth of the history would be enough for the busiest.
But where slow cables join quick racks, 40 controllers that burst together do not hear of each other in time, and would send five times what the logs hold. What is left of the wait is the price of that safety: two rounds, less the time that one share lasts.

**An average ratio of compression would not have been safe either.** Room that was earned with zeros could be spent on random bytes. So only the bytes saved since the pace-setter's last report count.

B at first kept the trials after a wait for a slow minority too. A trial then fell into each measurement of the capacity, which came out far too low, and two liars took 72% of one controller's rate. An existing test caught that.

## Healthy nodes behind a slow machine

`FailingMachine` simulates 360 nodes with turns of 10 ms, four dead nodes, and a block of 32 that fails. A dead or paused block left all others `ready`. A block that took half of the load did not.
Its votes come in bursts, and each burst ends in a short wait for bytes. That wait reset the timers of the spare trees, so a node that needed the block's vote followed it for seconds.

| one run of each | the worst healthy node's lag, ms | not `ready` |
|---|--:|--:|
| before | 2,280 and growing | 3 |
| keep a spare on trial for one more round trip across the torus | 810 | 0 |
| ... for two | 1,310 | 30 |
| probe again at once after a spare has helped | 2,410 | 3 |
| **go on timing an entry that lacks votes** | 660 | 0 |

The longer trial was our first guess, and only moved the chances about. We do not know that this fault caused the unready nodes of [the first hire](peak-on-4096-nodes.md).

## The trials on 1,024 nodes

`deep3` and `deep4` are two sets of 32 machines. Each row is one run at the peak. Every run with a p50 of seconds had a machine that lost 2.5 cores or more, so the waits say little of the options. CPU says more.

| run | s | taken | last node | outside the slowest 2% | the median machine | cores a node | MiB | starved machines | wrong / missing |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [deep3-default-1](../bench/fleet/reports/deep3-default-1.json) | 12 | 100.0% | 15,152 / 20,219 | 15,152 / 20,219 | 357 / 5,891 | 0.158 | 41 | 4 | 0 / 0 |
| [deep3-default-2](../bench/fleet/reports/deep3-default-2.json) | 12 | 100.0% | 340 / 1,252 | 340 / 1,252 | 207 / 1,156 | 0.151 | 36.1 | 3 | 0 / 0 |
| [deep3-10ms](../bench/fleet/reports/deep3-10ms.json) | 12 | 100.0% | 302 / 885 | 302 / 885 | 174 / 695 | 0.128 | 34.8 | 4 | 0 / 0 |
| [deep3-10ms-slice](../bench/fleet/reports/deep3-10ms-slice.json) | 12 | 100.0% | 264 / 903 | 264 / 903 | 158 / 698 | 0.127 | 36.5 | 4 | 0 / 0 |
| [deep3-10ms-slice-commits](../bench/fleet/reports/deep3-10ms-slice-commits.json) | 12 | 100.0% | 251 / 810 | 251 / 810 | 162 / 593 | 0.118 | 35.9 | 4 | 0 / 0 |
| [deep3-20ms-slice](../bench/fleet/reports/deep3-20ms-slice.json) | 12 | 100.0% | 390 / 1,572 | 390 / 1,572 | 277 / 1,348 | 0.112 | 37.5 | 3 | 0 / 0 |
| [deep3-factor](../bench/fleet/reports/deep3-factor.json) | 12 | 100.0% | 7,629 / 12,419 | 7,629 / 12,419 | 429 / 2,997 | 0.139 | 48.3 | 8 | 0 / 0 |
| [deep3-factor-slice](../bench/fleet/reports/deep3-factor-slice.json) | 12 | 100.0% | 475 / 1,880 | 475 / 1,880 | 297 / 1,711 | 0.124 | 37.1 | 5 | 0 / 0 |
| [deep3-gather](../bench/fleet/reports/deep3-gather.json) | 12 | 100.0% | 504 / 1,526 | 504 / 1,526 | 251 / 1,191 | 0.149 | 37.7 | 5 | 0 / 0 |
| [deep3-lanes](../bench/fleet/reports/deep3-lanes.json) | 12 | 100.0% | 5,605 / 7,860 | 5,605 / 7,860 | 279 / 2,741 | 0.153 | 45.2 | 4 | 0 / 0 |
| [deep3-links](../bench/fleet/reports/deep3-links.json) | 12 | 100.0% | 2,385 / 6,572 | 2,385 / 6,572 | 432 / 4,781 | 0.157 | 41.7 | 5 | 0 / 0 |
| [deep3-slice](../bench/fleet/reports/deep3-slice.json) | 12 | 100.0% | 519 / 2,634 | 519 / 2,634 | 192 / 548 | 0.144 | 36.9 | 4 | 0 / 0 |
| [deep4-one-round-1](../bench/fleet/reports/deep4-one-round-1.json) | 12 | 100.0% | 2,968 / 6,009 | 2,968 / 6,009 | 262 / 1,328 | 0.133 | 37.5 | 5 | 0 / 0 |
| [deep4-one-round-2](../bench/fleet/reports/deep4-one-round-2.json) | 12 | 100.0% | 302 / 921 | 302 / 921 | 210 / 806 | 0.128 | 36.1 | 6 | 0 / 0 |
| [deep4-two-rounds-1](../bench/fleet/reports/deep4-two-rounds-1.json) | 12 | 100.0% | 5,025 / 9,589 | 5,025 / 9,589 | 480 / 5,775 | 0.144 | 40.9 | 10 | 0 / 0 |
| [deep4-two-rounds-2](../bench/fleet/reports/deep4-two-rounds-2.json) | 12 | 100.0% | 311 / 1,048 | 311 / 1,048 | 215 / 790 | 0.128 | 36.8 | 4 | 0 / 0 |
| [deep4-decode](../bench/fleet/reports/deep4-decode.json) | 12 | 100.0% | 466 / 2,117 | 466 / 2,117 | 239 / 1,117 | 0.113 | 37.6 | 13 | 0 / 0 |
| [deep4-decode-half](../bench/fleet/reports/deep4-decode-half.json) | 12 | 100.0% | 291 / 912 | 291 / 912 | 192 / 709 | 0.112 | 36 | 4 | 0 / 0 |

| option | cores a node, without and with | |
|---|---|---|
| `10ms`: one interval for all | 0.152, 0.128 | **kept,** for starved nodes of a deep torus |
| `commits`: one in every third turn | 0.127, 0.118 | **kept,** likewise |
| `20ms` | 0.127, 0.112 | no: the p50 rose from 264 to 390 ms |
| `factor`: 16 times the wait for a core, in place of 6 | 0.145, 0.124 | no: 475 ms, where a common 10 ms had 264 |
| `slice`: the kernel's usual one | 0.152, 0.145; at 10 ms 0.128, 0.127 | no |
| `gather` twice as long; `lanes` with 24 MiB more; `links` with windows of 1 MiB | 0.152, and 0.149; 0.153; 0.157 | no |
| `two-rounds`: a node's rate covers two rounds | 0.128, 0.128 | **kept,** on thin evidence |
| `decode`: the subscriber decompresses | 0.128, 0.113 | **kept,** but the lab took 0.008 more for each node |

The pacer that we made of the first two took 0.128 core, and not the 0.118 of their trial. Its price is the wait of a node that a job starves for a moment: it keeps its long turns for 10 s or more. We did not measure that.

In `deep3-default-2` the busiest controller's window stayed near 0.4 MB in every other round, and it was held for 5.3 of 12 s. We took that for full and empty rounds that alternate, and averaged the rate over two.
The rig shows that one empty round closed the window, but not that this lasts. The two pairs of runs show no gain.

## The answers on 4,096 nodes

[bench/SCALE.md](../bench/SCALE.md) has all eight runs. **The peak did not hold, and 2,000 a second did.** The burst was not taken at once. There was no time for questions 4 and 7.

Trials of 12 s had hidden what decides a minute. A machine that falls behind at the peak stays behind, and logs of 176 MiB pass it. Among 128 machines there were always several such, and they had slow disks as well as few cores.
Their neighbours then live on the spares: the peak had 35 to 47 million spare copies, and 2,000 a second had 4 million.

Two things in those runs are ours to mend. The busiest controller fell 35 to 45 s behind, while its `status` mostly named 100 to 200 slow nodes, and several of their machines fell past retention all the same.
And every node left `ready` at some time. The one that we sampled lacked entries of one source or another for over a second. We have not found the cause of either.

The simulator shows a wait of the first kind on 80 nodes (`KnownIssueOfSlowBlocks`, which is expected to fail). Two blocks took three quarters of the load. After 40 s the busiest controller's orders were 25 s late, and another's not at all.
More than a few slow nodes must be waited for, so some publisher has to wait. But the busiest makes the whole cut, probably because controllers of equal weight get equal shares of a full link.
