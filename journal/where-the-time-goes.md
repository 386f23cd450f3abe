# Where the time goes at full size

## The questions, written before the hires

A run on 32 cores holds at most a few hundred nodes, and has neither a network nor machines that lose their cores. So these need 128 machines.

1. Now that challenges cause no flood, where does the time of an order go at the peak on 4,096 nodes, and what do the machines spend their cores on?
2. What is the least that these machines could need?
3. After each large change to the data path: does the peak hold, and if not, what ran out?
4. With seals that follow the orders, writes in two waves and cheaper lagging nodes, what do the wait and the CPU come to on real machines? And what do three failing machines add to the calm of the same run?
5. In that run one slow machine fell past retention. Did the new code do that, or the machine? Old and new must take turns on the same machines, one of them with two cores, and 16 are enough for that.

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

## What stands in the way now

The typical order takes 4.8 times as long as on the floor to reach half of the machines, so we are not within twice the limit.

- **Up to the 90%, nodes mostly wait, and for one another's turns.** Nearly half of the cores are idle. Of the 193 ms, 73 pass before the first disk, as an order waits for a seal every 100 ms and for three turns of agreement. The other 120 are about 6 ms a hop.
  Turns are long because a deep torus goes to 10 ms at the first wait for a core, so that starved machines keep up. The next step is to let a path through machines with idle cores run on short turns, and a controller with idle cores seal sooner.
- **The long tail is one machine that has under three cores left for 32 nodes.** Its nodes get no cheaper as they lag: 0.078 core, as elsewhere. They also read 68 MB/s back from their slow disk to supply one another, since the cache holds half a second. They should take such entries from a neighbour outside, or keep them in memory until the block has them.
- **A node's 0.077 core is spread thinly.** In a profile of a healthy machine no function had 3% of the busy time. 32 daemons share the caches, and the same work takes 0.052 core on one machine with 512 nodes.
