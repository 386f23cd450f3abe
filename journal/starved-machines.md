# 1,024 nodes on 32 machines

**The problem.** [On 128 machines](peak-on-4096-nodes.md) the cores ran out at the peak, and at half of it we were far slower than 0cfc4eb without retention.
Back-pressure and [the pacer](phased-turns.md) were then changed, on the evidence of rigs and of one machine.

## The questions, written before the hires

They need a quarter of a core for each node, a deep torus, and real links and disks. One machine has that for 128 nodes at most. The smallest cluster that we expect to show the same faults is 32x8x4, which is 22 hops across, on 32 machines of 8 cores.

1. Does back-pressure still hold the busiest controller at 1,500 orders a second? Are we then as quick as 0cfc4eb without retention, on the same machines?
2. Does the peak hold, and what does a node spend its CPU on there?
3. Is the pacer's own interval now as good as a fixed 10 or 20 ms?
4. What does each of these gain by itself: gathering for longer or not at all, fewer commits, wider windows, another allocator, and the kernel's usual time slice?
5. Does the busiest controller recover beside dead nodes, and does a machine rejoin after a power cut now that there is a manifest?

The second hire asks what the longer slice and the open windows gain, each alone and together, whether still longer turns are better, and whether the peak then holds for 60 s. It repeats the power cut.

## The answers

All 27 runs are [below](#the-runs). The hires lasted 9 and 10.5 minutes. Times here are p50 / p99 in ms to the last node, of **one run of 12 s** each.
Commit 741c813 has every option behind a switch. Runs vary greatly: the same build had a p50 of 350 and of 1,557, when the worst machine lost 1.6 and 2.6 cores to its hypervisor. CPU repeats to about 2%.

1. It holds it for the first seconds, and then lets go. We had 195 / 1,636, and 0cfc4eb without retention 364 / 1,789. Both took 0.14 core a node, and only our subscribers read the data.
2. **The peak held for 60 s,** at 330 / 2,482 and 0.16 core, with every node `ready` throughout. That run's machines were kind: none lost over 1.1 cores. Its last ten seconds were slower than its middle.
   Of a machine's time, our own code took 25%, the daemons' kernel time 14%, and libc 9%. LZ4's decoder leads with 5.7%, and `malloc` and `free` have 5% together. No other function of ours has 1%.
3. **No.** A fixed 10 ms took 0.127 core in place of 0.159, and gave 573 / 3,656 in place of 1,736 / 11,816.
4. The table is below.
5. Yes to both. At 1,500 a second the machine caught up in 8.6 s, and nothing was lost. No healthy node left `ready`. A burst of 1,500 in a second was not held back at all, with the default retention.

The busiest stream had up to 232 undecided entries on the three nodes that we sampled, of a window of 256. We did not try a wider one.

| alone, at the peak | without | with | cores a node | |
|---|---|---|---|---|
| **the packet wait:** two intervals of a round trip are no queue, while cores are short | 1,452 / 9,124 | 1,526 / 6,379 | 0.160, 0.163 | **kept** |
| ... on top of the next row | 364 / 8,510 | 350 / 5,126 | 0.157, 0.161 | |
| a time slice of a quarter of the interval, in place of 0.2 ms | 1,452 / 9,124 | 364 / 8,510 | 0.160, 0.157 | no |
| ... both, with another seed | 1,315 / 8,343 | 1,557 / 7,553 | 0.158, 0.157 | |
| the kernel's usual slice, always | 1,736 / 11,816 | 361 / 3,343 | 0.159, 0.142 | not yet |
| links' windows of at least 1 MiB, and 36 MiB more for undecided copies | 1,736 / 11,816 | 562 / 3,245 | 0.159, 0.158 | no |
| ... only the links' windows, on top of the longer slice | 364 / 8,510 | 1,669 / 6,316 | 0.157, 0.161 | no: a slow link would queue for seconds |
| controllers gather for 60 ms, on top of both | 1,557 / 7,553 | 347 / 2,385 | 0.157, 0.154 | not yet |
| an interval of 12 times the lateness in place of 6, on top of both | 350 / 5,126 | 383 / 4,829 | 0.161, 0.143 | not yet |
| ... with another seed | 1,557 / 7,553 | 698 / 7,553 | 0.157, 0.141 | |
| jemalloc | 1,736 / 11,816 | 2,138 / 16,084 | 0.159, 0.155 | no: it takes 14 MiB more |

Fewer commits were tried only together with everything else, and no gathering was not tried. Turns of 20 ms with 100 ms of gathering took 0.104 core and left 3 cores of 8 idle, yet gave 546 / 6,637.
A round of reports then takes about a second, and back-pressure holds the busiest controller throughout.

**The packet wait.** `LinkCredit` excuses the two nodes' rests, and takes any other delay for a queue. We think that on a starved machine the packets wait for a core too, so that its windows shrink when it can least afford that.
We did not record the windows. The evidence is a lower p99 in each of three pairs, by 9 to 40%, and a backlog that was gone 1.3 to 1.6 s sooner. That is thin: in two of the pairs the base commits differ too, and one of those adds the slice. It costs up to 40 ms more of queue on a link that is full while its node also lacks cores.

**The slice was our first guess, and it failed.** A turn takes about a millisecond there, by arithmetic, so a slice of 0.2 ms ends within it. The usual slice cut the daemons' kernel time from 21 to 14% of a machine. But a slice that grows with the interval saved nothing that we could measure.
To give the short one up everywhere would lose [what it gains](when-links-are-written.md) where cores suffice, and beside jobs.

## What is still wrong

This is how it stood then. [The pacer](waiting-for-a-core.md) has since been mended, and [the start of a load](holding-the-peak.md) shortened.

**A node that is too slow ever to rest never lengthens its turns.** Only a rest measures the lateness. A unit test found that by accident, after the second hire had begun, and `Pacer.ShouldLengthen...` keeps it.
It may be why fixed turns and fixed gathering both win. One controller made 400 to 580 entries of about 680 messages by itself, and 244 to 289 with either of those.
The plain mend counts an overrun as lateness. But a storm overruns too, on a machine with cores to spare, so that needs measuring first.

**The start of a load sets most of the p99s here.** With logs of 176 MiB the busiest controller's share is 1.4 MB, and it sends only that until the first reports come. That was about 140 orders in the first second, of 750.
Its window then grows from the little that it has sent, and takes 3 to 5 s to reach its rate. With the default retention it sent 754 in that time.

## The questions for the next hire

1. Does the peak hold on 4,096 nodes too, where more machines are starved?
2. Does counting overruns gain what a fixed 10 ms or 60 ms of gathering does?
3. Does the usual slice still gain a tenth of the CPU then?

## The runs

The torus is 32x8x4, which is 22 hops across. The load, the faults and the 32 nodes to a machine are as in [bench/SCALE.md](../bench/SCALE.md). `deep1` and `deep2` are two sets of machines, so compare only within one. With so few, none is left out as the slowest 2%.

| run | s | taken | last node | outside the slowest 2% | the median machine | cores a node | MiB | starved machines | wrong / missing |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [deep2-minute](../bench/fleet/reports/deep2-minute.json) | 60 | 100.0% | 330 / 2,482 | 330 / 2,482 | 224 / 2,304 | 0.16 | 39.1 | 2 | 0 / 0 |
| [deep2-release-3000](../bench/fleet/reports/deep2-release-3000.json) | 12 | 24.4% | 2,532 / 12,174 | 2,532 / 12,174 | 2,160 / 11,934 | 0.127 | 33.5 | 8 | 0 / 0 |
| [deep1-1500](../bench/fleet/reports/deep1-1500.json) | 12 | 100.0% | 195 / 1,636 | 195 / 1,636 | 108 / 1,410 | 0.141 | 34.1 | 8 | 0 / 0 |
| [deep1-release-1500](../bench/fleet/reports/deep1-release-1500.json) | 12 | 100.0% | 364 / 1,789 | 364 / 1,789 | 112 / 868 | 0.142 | 34.1 | 4 | 0 / 0 |
| [deep2-outage-1500](../bench/fleet/reports/deep2-outage-1500.json) | 18 | 99.6% | 305 / 1,557 | 305 / 1,557 | 148 / 1,482 | 0.147 | 34.9 | 6 | 0 / 0 |
| [deep1-burst](../bench/fleet/reports/deep1-burst.json) | 6 | 100.0% | 166 / 242 | 166 / 242 | 101 / 180 | 0.0331 | 25.6 | 0 | 0 / 0 |

| run | what it is |
|---|---|
| `minute` | The peak, with the build `both` below. It holds, but misses the aims of a p99 of 200 ms and 0.12 core. |
| `release` | 0cfc4eb. At 1,500 a second it has no retention. |
| `outage` | Seven nodes are dead, and a machine loses its power for 4 s. [A first try](../bench/fleet/reports/deep1-cut-off.json) has no result, since our time limit ended it while the logs were being checked. |
| `burst` | 1,500 orders in one second, from a quiet start, with the default retention. |

These are the trials at the peak. What we kept is `deep2-packet-wait`. Their p99 is mostly the busiest controller's wait as the load begins.

| run | s | taken | last node | outside the slowest 2% | the median machine | cores a node | MiB | starved machines | wrong / missing |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [deep1-3000](../bench/fleet/reports/deep1-3000.json) | 12 | 100.0% | 1,736 / 11,816 | 1,736 / 11,816 | 215 / 11,584 | 0.159 | 37.9 | 3 | 0 / 0 |
| [deep1-10ms](../bench/fleet/reports/deep1-10ms.json) | 12 | 100.0% | 573 / 3,656 | 573 / 3,656 | 208 / 3,057 | 0.127 | 39 | 5 | 0 / 0 |
| [deep1-10ms-slice-links](../bench/fleet/reports/deep1-10ms-slice-links.json) | 12 | 100.0% | 213 / 1,496 | 213 / 1,496 | 146 / 1,355 | 0.119 | 35.9 | 3 | 0 / 0 |
| [deep1-20ms-gather](../bench/fleet/reports/deep1-20ms-gather.json) | 12 | 100.0% | 546 / 6,637 | 546 / 6,637 | 329 / 6,442 | 0.104 | 38.5 | 7 | 0 / 0 |
| [deep1-usual-slice](../bench/fleet/reports/deep1-usual-slice.json) | 12 | 100.0% | 361 / 3,343 | 361 / 3,343 | 169 / 3,213 | 0.142 | 36.7 | 3 | 0 / 0 |
| [deep1-windows](../bench/fleet/reports/deep1-windows.json) | 12 | 100.0% | 562 / 3,245 | 562 / 3,245 | 251 / 2,968 | 0.158 | 36.8 | 4 | 0 / 0 |
| [deep1-jemalloc](../bench/fleet/reports/deep1-jemalloc.json) | 12 | 100.0% | 2,138 / 16,084 | 2,138 / 16,084 | 519 / 15,768 | 0.155 | 52.4 | 5 | 0 / 0 |
| [deep1-all](../bench/fleet/reports/deep1-all.json) | 12 | 100.0% | 524 / 2,362 | 524 / 2,362 | 199 / 2,160 | 0.119 | 83.7 | 6 | 0 / 0 |
| [deep1-long-logs](../bench/fleet/reports/deep1-long-logs.json) | 12 | 100.0% | 535 / 1,588 | 535 / 1,588 | 202 / 1,355 | 0.129 | 38 | 6 | 0 / 0 |
| [deep2-before-1](../bench/fleet/reports/deep2-before-1.json) | 12 | 100.0% | 1,452 / 9,124 | 1,452 / 9,124 | 351 / 8,510 | 0.16 | 39.7 | 4 | 0 / 0 |
| [deep2-before-2](../bench/fleet/reports/deep2-before-2.json) | 12 | 100.0% | 1,315 / 8,343 | 1,315 / 8,343 | 282 / 7,553 | 0.158 | 36.9 | 4 | 0 / 0 |
| [deep2-packet-wait](../bench/fleet/reports/deep2-packet-wait.json) | 12 | 100.0% | 1,526 / 6,379 | 1,526 / 6,379 | 284 / 3,566 | 0.163 | 37.6 | 2 | 0 / 0 |
| [deep2-long-slice](../bench/fleet/reports/deep2-long-slice.json) | 12 | 100.0% | 364 / 8,510 | 364 / 8,510 | 230 / 8,260 | 0.157 | 38.3 | 3 | 0 / 0 |
| [deep2-links](../bench/fleet/reports/deep2-links.json) | 12 | 100.0% | 1,669 / 6,316 | 1,669 / 6,316 | 288 / 4,781 | 0.161 | 39 | 2 | 0 / 0 |
| [deep2-both-1](../bench/fleet/reports/deep2-both-1.json) | 12 | 100.0% | 350 / 5,126 | 350 / 5,126 | 235 / 4,975 | 0.161 | 39.5 | 3 | 0 / 0 |
| [deep2-both-2](../bench/fleet/reports/deep2-both-2.json) | 12 | 100.0% | 1,557 / 7,553 | 1,557 / 7,553 | 377 / 6,069 | 0.157 | 38.9 | 4 | 0 / 0 |
| [deep2-factor-1](../bench/fleet/reports/deep2-factor-1.json) | 12 | 100.0% | 383 / 4,829 | 383 / 4,829 | 287 / 4,595 | 0.143 | 38.2 | 3 | 0 / 0 |
| [deep2-factor-2](../bench/fleet/reports/deep2-factor-2.json) | 12 | 100.0% | 698 / 7,553 | 698 / 7,553 | 280 / 7,404 | 0.141 | 42.9 | 6 | 0 / 0 |
| [deep2-gather](../bench/fleet/reports/deep2-gather.json) | 12 | 100.0% | 347 / 2,385 | 347 / 2,385 | 224 / 2,292 | 0.154 | 35.7 | 3 | 0 / 0 |
| [deep2-10ms-slice-links](../bench/fleet/reports/deep2-10ms-slice-links.json) | 12 | 100.0% | 318 / 2,117 | 318 / 2,117 | 170 / 1,975 | 0.129 | 37 | 4 | 0 / 0 |

`3000` and `before` are 43bd39f. `both` has the packet wait and a longer time slice, which was not kept. `long-logs` has the default retention, turns of 10 ms and the kernel's usual slice. Each report's command has its switches.
