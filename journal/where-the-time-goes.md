# Where the time goes at full size

This page has the runs with plain orders, up to release 0.4.0. [A later page](state-at-full-size.md) has those with state.

## The questions, written before the hires

A run on 32 cores holds at most a few hundred nodes, and has neither a network nor machines that lose their cores. So these need 128 machines.

1. Now that challenges cause no flood, where does the time of an order go at the peak on 4,096 nodes, and what do the machines spend their cores on?
2. What is the least that these machines could need?
3. After each large change to the data path: does the peak hold, and if not, what ran out?
4. With seals that follow the orders, writes in two waves and cheaper lagging nodes, what do the wait and the CPU come to on real machines? And what do three failing machines add to the calm of the same run?
5. In that run one slow machine fell past retention. Did the new code do that, or the machine? Old and new must take turns on the same machines, one of them with two cores, and 16 are enough for that.
6. Without the wave, does the code that we mean to release hold the peak three times, and is it better or worse than c8185a82 on the same machines? What do three failing machines add to a clean calm, and does a power cut of all lose anything?
7. The final code then did badly on a set of machines of which most were starved. Was that the machines, or the last changes? One more set is to tell, with three runs at the peak, the failing machines and the power cut. Every run of both sets is to be published.
8. The second set was as bad, and its failures were machines with slow disks. Do the last changes hurt such a machine? da83f2fd and 5177d8a0 are to take turns on 16 machines, one of them with a capped disk.

## How it was counted

Each run is `bench/fleet/orders-4096.toml`: 3,000 real orders a second, with a liar and a paused node, on 128 shared VMs of 8 cores that hold 32 nodes each. **Each column is one run, and each had other machines.** Their speeds differ by up to a factor of two, and the hypervisor took up to 5.8 of their cores.
A machine has *finished* an order when all its healthy nodes have it on disk. Times are in ms from when the order was due, for the typical order and the slowest 1%, from a sample of 1,500.

**The limit** is counted in two ways.

- By arithmetic it is about 10 ms. The farthest node is 8 machines away, at half of their least round trip of 2 ms each. Two syncs of 0.5 ms and 16 hops inside machines add the rest. That assumes a free core whenever a packet arrives, which 4 nodes a core do not have.
- By measurement it is the lab's floor: one copy down one tree, with no votes, cryptography or faults, and turns of 2 ms. It ran at a quarter of the rate, since it does not compress, and so carried about the same bytes. It cannot go round a slow machine, so only its median is a limit.

| | the floor | before, 528686fe | after, e42470d0 |
|---|--:|--:|--:|
| seconds of load; acknowledged | 8 | 30; 87% | 60; all |
| on the first node's disk | 3.8 / 44 | 1,636 / never | 73 / 175 |
| half of the machines had finished | **40** / 152 | 3,693 / never | **193** / 318 |
| 90% had | 193 / 562 | 6,191 / never | 232 / 435 |
| the last had | 5,177 / 8,343 | never | 3,310 / 7,938 |
| the publisher had its answer | | 1,669 / 34,258 | 249 / 402 |
| **the mean of the quickest 90% of machines, in cores of 8** | | | |
| the nodes compute, with their own system calls | 1.7 | 3.8 | 2.5 |
| the lab publishes and checks | | 0.3 | 0.2 |
| the rest of the kernel and the tunnels: sending, and the disk's driver | 1.3 | 0.9 | 1.0 |
| taken by the hypervisor | 1.8 | 1.0 | 0.7 |
| idle | 3.2 | 2.0 | 3.6 |
| MB/s from other machines; to the disk | 62; 267 | 94; 206 | 12; 205 |
| a write to the disk, ms | 1.2 | 3.1 | 0.6 |
| **a node on those machines, % of its time** | | | |
| runs | 5 | 12 | 8 |
| waits for a core | not measured | 21 | 9 |
| sleeps until its next turn, or waits for the disk | | 67 | 83 |
| **the last machine** | | | |
| cores taken by the hypervisor; idle | 0.7; 5.0 | 5.8; 0.2 | 5.3; 0.4 |
| its nodes wait for a core, % | | 55 | 70 |
| a write, ms; MB/s read back | 0.5 | 35 | 17; 68 |
| why it was last | It waited for others: its one tree leads through starved machines. | It was slower. | It was slower. |

## What we did about it

**Before, the machines were busy, and slow ones made the others wait.** So each node got less to do ([denser entries](dense-entries.md), [each byte once](bulk-path.md), [long turns](long-turns.md), [acks](acks.md)), and [nobody waits for a few slow nodes](one-backstop.md). These were built side by side, and were not hired one by one.

| run | what it had | what it showed |
|---|---|---|
| [trial 1](../bench/fleet/reports/0.4-trial-1.json), 30 s | all of those, in their first form | The peak held for the first time. A hop took 11 ms, since bytes waited for each supplier to decide. Controllers on starved machines set the median machine's p99, 1,467 ms. |
| [trial 2](../bench/fleet/reports/0.4-trial-2.json), 60 s | bytes passed on undecided; controllers scheduled first | **It failed.** The median machine's p50 fell from 347 to 266 ms, but the disks of four machines stalled for seconds. Their nodes read entries back only to vote, the scrub began to read as well, and the busiest controller took the stall for an overload of the cluster. We found those three by reading, and reproduced only the last. |
| [trial 3](../bench/fleet/reports/0.4-trial-3.json), 60 s | mends for those three | It held. But no disk stalled for over 0.2 s, so it does not show that the mends work. |

## The runs of c8185a82

Three runs on one set of machines held. The quickest 90% of the machines spent 2.6 cores on the nodes, 0.25 on the lab and 1.05 on the rest, lost 0.6, and left 3.5 idle. A node ran for 8% of the time, and waited for a core for 10%.

| ms, typical / slowest 1% | first node | half | 90% | last | the machine with the longest median wait |
|---|--:|--:|--:|--:|---|
| [1](../bench/fleet/reports/0.4-peak-1.json) | 74 / 232 | 191 / 361 | 232 / 402 | 490 / 1,027 | It had lost 4.3 cores. |
| [2](../bench/fleet/reports/0.4-peak-2.json) | 72 / 205 | 188 / 308 | 221 / 357 | 368 / 1,789 | It had lost 3.3. |
| [3](../bench/fleet/reports/0.4-peak-3.json) | 72 / 162 | 186 / 285 | 219 / 354 | 372 / 894 | It had lost 4.2. |

No machine of these lost 5 cores, as the last one of trial 3 did, so the shorter tail is the machines' doing and not a gain. The first two seconds of each run, from a quiet start, have a median of 0.7 to 1.2 s to the last node.

We had made three such runs just before, and lost them. The results of 57 machines were too large to copy back at once, and we cleared their folders without looking.

In the run with failing machines, the 32 nodes with empty disks skipped 5,303 times in 12 s. They seem to begin at the oldest entry that their neighbours keep, and to be overtaken by the trims again and again. A skip could leave a margin.

## The run of bc9ebe6c

It had [seals that follow the orders](where-an-order-waits.md), [the wave](wave.md), [cheaper lagging nodes](cheaper-when-behind.md) and [earlier spares](failing-machines.md), with 27 nodes dead and three machines failing. **It failed.**
The first column is the like run of c8185a82, on other machines. The limit is the floor's 40 ms to half of the machines.

| | [c8185a82](../bench/fleet/reports/0.4-outages.json) | [bc9ebe6c](../bench/fleet/reports/0.4-failures.json) |
|---|--:|--:|
| on the first node's disk, typical | 83 | 75 / 1,290 |
| half of the machines had finished | | 235 / 1,526 |
| 90% had | | 297 / 1,620 |
| the last had | 364 / 1,277 | 15,304 / never |
| the median machine's p50; ms a hop | 191; 5.2 | 235; 7.4 |
| the quickest 90%, in cores: nodes; lab; kernel and tunnels; stolen; idle | | 2.5; 0.3; 0.9; 0.7; 3.6 |
| ... a node runs; waits for a core; sleeps or waits for the disk, % | | 8; 9; 83 |
| the last machine, in cores: nodes; lab; kernel and tunnels; stolen; idle | | 4.3; 0.5; 0.9; 2.1; 0.3 |
| ... a node waits for a core, %; a write, ms; MB/s read back | | 80; 12; 64 |
| copies on spares, millions | 7.5 | 37 |

- **The typical order waited longer for others' turns,** with as many cores idle. We put that down to the wave, and took it out.
- **The last machine was slower.** Its lab took 1.6 times the median's CPU, and it lost two cores. It also held a controller. Its nodes took 0.134 core each and still fell behind, so they were not cheap enough.
- **The power cut came 16 s early,** because our script took a warning for the start of the load. So the run has no clean calm.
- We do not know how the fivefold spares divide among the wave, the shorter timeout and the slow machine. Publishers were also held back for 2.5 s in all, where the earlier runs had none.

To see whether the new code had made the slow machine worse, de73b5bb and ac4ed428 took turns on 16 machines with `bench/fleet/orders-512.toml`, and one machine got two cores. Each figure is one run.

| | de73b5bb | ac4ed428 |
|---|--:|--:|
| the slow machine's mean lag, ms | about 315 (its p50); 6,277 | about 1,200; 1,047; 290 |
| cores stolen from it | 0.2; 2.5 | not known; 0.3; 0.3 |

That shows neither a gain nor a loss, since the hypervisor took up to 5 cores from the slow machine's neighbours, and a different amount in each run. Only the first run of de73b5bb has a verdict, which was good.
The lab's check of the logs takes over a minute on such a machine, so we ended the others before it, and two more runs never got under way together.

## The runs of da83f2fd

It is bc9ebe6c without the wave. It and de73b5bb, which has the data path of c8185a82, played the same seed on the same machines, once each.

| | the floor | [de73b5bb](../bench/fleet/reports/0.4-pair-old.json) | [da83f2fd](../bench/fleet/reports/0.4-pair-new.json) | [with 27 dead nodes and three failing machines](../bench/fleet/reports/0.4-failures-2.json) |
|---|--:|--:|--:|--:|
| on the first node's disk | 3.8 / 44 | 81 / 175 | 60 / 159 | 58 / 156 |
| half of the machines had finished | **40** / 152 | **201** / 324 | **175** / 285 | 182 / 282 |
| 90% had | 193 / 562 | 237 / 365 | 211 / 337 | 226 / 340 |
| the last had | | 435 / 1,203 | 418 / 1,007 | 453 / 2,015 |
| the publisher had its answer | | 261 / 390 | 235 / 361 | 246 / 390 |
| the quickest 90%, in cores: nodes; lab; kernel and tunnels; stolen; idle | | 2.7; 0.25; 1.1; 0.6; 3.4 | 2.5; 0.25; 0.9; 0.7; 3.6 | 2.6; 0.26; 1.0; 0.65; 3.6 |
| ... a node runs; waits for a core, % | | 8.6; 10.5 | 7.7; 9.1 | 8.0; 9.6 |
| the last machine: cores stolen; a node waits for a core, %; a write, ms | | 4.3; 35; 6.9 | 4.1; 35; 5.2 | 4.7; 37; 8.1 |
| copies on spares, millions | | 5.9 | 14.3 | 18.3 |

- **Four fifths of the gain in the wait came before the first disk,** as the new seals were meant to give. The way down the trees is as long as before.
- **Three failing machines raised the median machine's p99 from 272 to 308 ms,** against the calm of the same run. The last node's rose from 771 to 1,636 ms. That was a starved machine without a fault, which fell behind for a few seconds while the first failed machine caught up. We do not know whether that caused it.
- The 37 million spares of bc9ebe6c were thus partly the wave or that run's slow machine, and partly the shorter timeout.
- [After a power cut of all machines](../bench/fleet/reports/0.4-blackout-2.json) nothing acknowledged was lost, and the whole load flowed again 5 s after the restart. Two machines came up last, and needed 20 s to catch up.

## The runs of 5177d8a0

This is the release's code. Since da83f2fd it has [shorter rests after full turns](long-turns.md), [no shared lag under 2 s](storms.md#the-others-shared-the-storms-lag), and two changes to [the overload's floor](overload-loses-nothing.md).
Both of its sets of machines were much worse than the one of da83f2fd, where 34 to 40 were starved, no disk stalled for 0.1 s, and the busiest controller's machine lost under 0.7 core.

| run | starved machines | cores stolen from the busiest controller's machine | longest stall of a disk, ms | the median machine, ms | spare copies, millions | the last machine |
|---|--:|--:|--:|--:|--:|---|
| [1](../bench/fleet/reports/0.4-final-1.json) | 79 | 4.2 | 183 | 264 / 1,156 | 53 | Its cores were 1.9 times slower. It fell 21 s behind. |
| [2](../bench/fleet/reports/0.4-final-2.json) | 86 | 4.6 | 550 | 277 / 1,604 | 56 | It fell 8 s behind. |
| [de73b5bb](../bench/fleet/reports/0.4-crowded-old.json) | 76 | 4.2 | 274 | 278 / 851 | 7 | It fell 7 s behind. |
| [3](../bench/fleet/reports/0.4-final-3.json) | 78 | 3.8 | 189 | 249 / 1,511 | 53 | It lost 5.8 cores, and **fell past retention.** |
| [with de73b5bb's spares](../bench/fleet/reports/0.4-crowded-late-spares.json) | 80 | 3.2 | 640 | 239 / 1,058 | 9 | The same machine lost 5.4, and fell 29 s behind. |
| [4](../bench/fleet/reports/0.4-final-4.json), on the second set | 57 | 2.0 | 1,693 | 219 / 5,550 | 48 | It had idle cores, a stalling disk and a controller. It **fell past retention.** |
| [5](../bench/fleet/reports/0.4-final-5.json) | 72 | 0.5 | 752 | 239 / 675 | 51 | Its disk stalled. It fell 21 s behind. |
| [6](../bench/fleet/reports/0.4-final-6.json) | 67 | 0.3 | 885 | 218 / 860 | 48 | Two had stalling disks, and **fell past retention.** |

- **The early spares may cost more than they gain on such machines.** They bring six or seven times the copies there, and both runs without them had a lower p99 than the three with them. That is one run of each, on machines that changed from run to run, and on better machines they won. So we left them. It is the first thing to measure again.
- **We found no sign that the last changes hurt a slow disk.** On 16 machines we capped one disk, and ran each commit once at each cap for 20 s. At 1,200 operations a second that machine waited 321 / 1,452 ms with 5177d8a0, and 294 / 1,157 with da83f2fd. At 700 it was 302 / 894 and 379 / 810.
  A steady cap did not make it fall behind at all, so this did not reproduce the stalls. No run at full size has set those two commits side by side.
- **A machine that is behind reads 40 to 90 MB/s back from the disk that is already too slow.** That is the loop which turns a stall of a second into a lag of twenty.

## What stands in the way now

The typical order takes 4.4 times as long as on the floor to reach half of the machines, so we are not within twice the limit.

- **Up to the 90%, nodes mostly wait, and for one another's turns.** Nearly half of the cores are idle. Of the 175 ms, 60 pass before the first disk, as an order waits for its seal and for three turns of agreement. The other 115 are about 6 ms a hop.
  Turns are long because a deep torus goes to 10 ms at the first wait for a core, so that starved machines keep up. The next step is to let a path through machines with idle cores run on short turns.
- **The long tail is one machine that has under three cores left for 32 nodes.** On one machine its nodes now take half the CPU for a MB, but no run at full size has shown that gain. They also read 68 MB/s back from their slow disk to supply one another, since the cache holds half a second. They should take such entries from a neighbour outside, or keep them in memory until the block has them.
- **A node's 0.077 core is spread thinly.** In a profile of a healthy machine no function had 3% of the busy time. 32 daemons share the caches, and the same work takes 0.052 core on one machine with 512 nodes.
