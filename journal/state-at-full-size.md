# Routes and policy as state on 4,096 nodes

**The problem.** Every figure published for 0.4.0 sent routes and policy as plain orders, while the manual makes them state topics. Set up that way, a633326b collapsed at the peak.

## The starting point

A model that had not written the code made these runs. Each column is one run of `bench/fleet/orders-4096.toml` for 45 s, on the same 128 shared machines of 8 cores. A quarter of the messages were routes and policy, on 32 keys for each topic and controller.
The trial allowed 12 statements a second, saved values after 10 s, and had four changes to reading back, which were not tried one by one. No delivery was wrong.
Times are in ms, for the typical message and the slowest 1%. The limit is [the floor's](where-the-time-goes.md#how-it-was-counted) 40 ms to half of the machines.

| | as orders | as state | as state, the trial |
|---|--:|--:|--:|
| acknowledged | all | 93% | 88% |
| missing deliveries; nodes with gaps | 0; 0 | 3,717,137; 15 | 3,554,111; 31 |
| on the first node's disk | 69 / 264 | 251 / never | 101 / never |
| half of the machines had finished | **184** / 394 | **987** / never | **357** / never |
| 90% had | 217 / 435 | 3,278 / never | 868 / never |
| the last had | 453 / 1,252 | never | never |
| machines whose typical wait was over 1 s | 0 | 87 | 8 |
| nodes that left `ready` | 60 | 3,039 | 922 |
| cores a node | 0.078 | 0.147 | 0.114 |
| statements checked, millions | 4.7 | 46 | 16 |
| copies on spares, millions; nodes on spares | 16; 96 | 276; 3,660 | 168; 2,643 |
| signatures checked, millions | 0.7 | 4.5 | 2.6 |
| **the quickest 90% of the machines** | | | |
| cores of 8: nodes; lab; kernel and tunnels; stolen; idle | 2.5; 0.3; 1.0; 0.4; 3.8 | 4.8; 0.2; 1.3; 0.4; 1.4 | 3.7; 0.2; 1.1; 0.4; 2.6 |
| a node waits for a core, % | 9 | 47 | 23 |
| MB/s written; read back | 198; 0 | 217; **152** | 195; 13 |
| **the last machine** | | | |
| cores stolen; a write, ms | 4.5; 10 | 5.0; 21 | 5.6; 17 |

On one machine of 32 cores with logs on tmpfs, these were the medians of three alternating runs of 12 s, with the worst in brackets.

| nodes | as orders: p99, ms | cores a node | as state: p99, ms | cores a node |
|--:|--:|--:|--:|--:|
| 48 | 11.7 (17.2) | 0.35 | 25.5 (32.8) | 0.46 |
| 256 | 238 (295) | 0.077 | 1,161 (2,311) | 0.113 |
| 256, with 12 statements a second in place of 50 | | | 346 (1,330) | 0.105 |
| 512 | 2,101 (7,106) | 0.056 | 12,550 (12,826) | 0.057, which is all there is |

## The questions, written before the hires

One machine holds at most 512 nodes, with no disks, no tunnels and no stolen cores, and it has 14 hops where the full size has 24. So these need 128 machines. They are hired once 256 and 512 nodes on one machine carry the site's traffic whole.

1. With cheaper statements and tables, does the site's traffic hold on 4,096 nodes, and what does it cost beside the same messages as orders?
2. Where does the time go then, and why is the last machine last?
3. What do turns of 5 ms on machines with idle cores gain there, and what do they cost the starved machines? [16 machines](spending-idle-cores.md) could not tell, since half of their nodes are controllers' neighbours.

## The trial of 723bb64e

It had statements only towards waiting readers, tables that are checked when asked, values saved in packs, fewer spares, and publishers that wait for all slow nodes but two.
On one machine 256 nodes had then held, with a p99 of 271 ms. 512 nodes delivered everything but stayed 11 s late. We hired all the same, since those have a quarter of the cores that the full size has.
About 58 of the 128 machines lost a core or more, against 20 at the starting point. The scenario is `bench/fleet/site-4096.toml`, which has 64 keys for each topic and controller, and four hot ones among them.

| typical / slowest 1%, ms | [as orders, 20 s](../bench/fleet/reports/site-trial-orders.json) | [as state, 20 s](../bench/fleet/reports/site-trial-3.json) | [with readers, 40 s](../bench/fleet/reports/site-trial-2.json) | [with readers, 45 s](../bench/fleet/reports/site-trial-1.json) |
| --- | --: | --: | --: | --: |
| acknowledged | 100.0% | 100.0% | 100.0% | 56.2% |
| wrong; missing; nodes with gaps | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| on the first node's disk | 62.6 / 254 | 70.4 / 269 | 83.4 / 17,417 | 30,706 / ∞ |
| half of the machines had finished | 182 / 383 | 205 / 418 | 217 / 17,591 | 30,706 / ∞ |
| 90% had | 235 / 462 | 274 / 535 | 305 / 17,591 | 30,706 / ∞ |
| the last had | 590 / 4,372 | 3,310 / 5,775 | 9,494 / 18,305 | 43,066 / ∞ |
| the publisher had its answer | 251 / 448 | 269 / 562 | 294 / 17,767 | 361 / 42,640 |
| the median machine's p99 | 370 | 475 | 17,591 | ∞ |
| machines whose typical wait was over 1 s | 0 | 1 | 1 | 128 |
| nodes that left `ready` | 45 | 52 | 266 | 155 |
| cores a node; MiB | 0.0746; 41 | 0.0947; 47.6 | 0.0914; 50.8 | 0.0681; 52.9 |
| millions of statements checked; signatures; copies on spares | 2.98; 1.02; 6.15 | 3.55; 0.95; 7.05 | 8.09; 2.4; 16.1 | 9.23; 2.3; 9.15 |
| a node and second: statements checked; files made | 15.8; 0 | 18.3; 1.7 | 28.3; 1.7 | 25.1; 1.2 |
| `get` had its answer |  |  | 10.5 / 347 | 8.78 / 300 |
| `get` answered; refused | 0; 0 | 0; 0 | 23,194; 93 | 26,811; 163 |
| `apply` started an order |  |  | 620 / 22,455 | 1,599 / 45,684 |
| `apply` started on a value |  |  | 920 / 20,858 | 2,501 / 45,753 |
| the quickest 90% of the machines: cores for nodes; lab; kernel and the rest; stolen; idle | 2.42; 0.26; 0.93; 1.06; 3.33 | 3.05; 0.25; 0.91; 0.98; 2.81 | 2.93; 0.23; 0.92; 0.83; 3.09 | 2.19; 0.18; 0.84; 1.04; 3.75 |
| the quickest 90% of the machines: a node runs; waits for a core, % | 7.56; 10.2 | 9.54; 15.5 | 9.16; 14.8 | 6.85; 10.2 |
| the quickest 90% of the machines: MB/s received; written; read back | 12; 199; 0.04 | 12.7; 245; 22.1 | 11.3; 227; 34.3 | 7.15; 105; 9.6 |
| the quickest 90% of the machines: writes a second; ms a write | 5,113; 0.87 | 4,855; 0.87 | 4,011; 0.86 | 3,340; 1.04 |
| the slowest machine: cores for nodes; lab; kernel and the rest; stolen; idle | 2.04; 0.26; 0; 4.88; 0.92 | 2.7; 0.26; 0; 5.05; 0.5 | 2.9; 0.24; 0; 4.23; 0.74 | 2.18; 0.15; 0; 5.88; 0.48 |
| the slowest machine: a node runs; waits for a core, % | 6.37; 32.8 | 8.44; 66.5 | 9.06; 59.2 | 6.81; 55 |
| the slowest machine: MB/s received; written; read back | 12.8; 194; 0.12 | 15.5; 206; 12.7 | 19.7; 212; 23 | 15.6; 72.7; 5.17 |
| the slowest machine: writes a second; ms a write | 1,229; 8.71 | 620; 11.7 | 826; 6.6 | 234; 22 |

A further run of 15 s only sampled statuses, and has no verdict, since we ended it before one machine had written its summary.

- **The collapse is gone, and nothing was lost.** Statements fell from 46 million to 8 or 9, and copies on spares from 276 million to 9 or 16.
- **State still added 0.020 core,** where one machine with tmpfs had shown 0.010. Every machine read 22 to 34 MB/s back and wrote 30 to 45 more, to save values. The profiles also had the tables' search trees on top, since their caches are cold.
- **That difference decides the tail.** As orders, machines that had lost 4.9 cores kept up on 0.063 core a node. As state, one that had lost 5 fell 3 s behind.
- **A slow machine now costs time, and it cost too much.** In the last column one machine lost 5.9 cores and took about 1,000 messages a second, but all publishers were held to 220 to 370 for half a minute. In the column before it, the liar alone held the busiest controller's backlog to 1,200 a second.

## The questions for the second hire

4. With flatter tables and gentler waits for a slow machine, does the site's traffic hold for a minute, and what does state add now?
5. Do packs and the new waits survive failing machines, and a power cut of all?

## Where the time goes at 5f818381

Each column is one run on one further set of machines, of which 18 to 37 lost a core or more. The limit is still the floor's 40 ms to half of the machines, which was not measured again.

| typical / slowest 1%, ms | [as orders](../bench/fleet/reports/site-peak-orders.json) | [as state](../bench/fleet/reports/site-peak-1.json) | [with failing machines](../bench/fleet/reports/site-failures.json) | [with a power cut of all](../bench/fleet/reports/site-blackout.json) |
| --- | --: | --: | --: | --: |
| acknowledged | 100.0% | 100.0% | 100.0% | 53.1% |
| wrong; missing; nodes with gaps | 0; 0; 0 | 0; 0; 0 | 0; 0; 32 | 0; 0; 0 |
| on the first node's disk | 64.4 / 242 | 70.4 / 877 | 76.7 / 16,904 | 82.6 / 1,240 |
| half of the machines had finished | 184 / 406 | 203 / 1,068 | 211 / 17,074 | 217 / 1,410 |
| 90% had | 228 / 504 | 274 / 1,134 | 272 / 17,244 | 291 / 1,526 |
| the last had | 645 / 4,975 | 6,442 / 10,487 | 3,213 / 17,944 | 3,181 / 8,944 |
| the publisher had its answer | 249 / 480 | 277 / 1,290 | 294 / 17,074 | 302 / 1,669 |
| the median machine's p99 | 357 | 1,090 | 17,074 | 1,382 |
| machines whose typical wait was over 1 s | 0 | 1 | 0 | 0 |
| nodes that left `ready` | 131 | 421 | 458 | 493 |
| cores a node; MiB | 0.0847; 40.4 | 0.0996; 56.7 | 0.0975; 63.3 | 0.102; 52.7 |
| millions of statements checked; signatures; copies on spares | 4.7; 1.19; 8.06 | 10.7; 2.77; 11.9 | 9.86; 4.47; 18.2 | 5.15; 1.49; 17.1 |
| a node and second: statements checked; files made | 16; 0 | 28.2; 1.9 | 27.4; 1.7 | 36.1; 2.2 |
| `get` had its answer |  | 11.5 / 326 | 10.9 / 331 | 11.3 / 460 |
| `get` answered; refused | 0; 0 | 34,592; 155 | 34,708; 122 | 15,536; 78 |
| `apply` started an order | 186 / 7,534 | 426 / 25,235 | 462 / 18,277 | 717 / 15,680 |
| `apply` started on a value | 186 / 8,397 | 575 / 19,948 | 621 / 17,804 | 890 / 14,269 |
| the quickest 90% of the machines: cores for nodes; lab; kernel and the rest; stolen; idle | 2.71; 0.27; 1.12; 0.68; 3.22 | 3.19; 0.26; 1.06; 0.56; 2.92 | 3.08; 0.25; 1.04; 0.59; 3.04 | 3.23; 0.29; 1.03; 0.39; 3.06 |
| the quickest 90% of the machines: a node runs; waits for a core, % | 8.47; 11.5 | 9.96; 15 | 9.62; 14.1 | 10.1; 20.7 |
| the quickest 90% of the machines: MB/s received; written; read back | 12.1; 201; 0.09 | 11.8; 253; 41.2 | 11.1; 226; 40.6 | 13.8; 296; 44.8 |
| the quickest 90% of the machines: writes a second; ms a write | 5,318; 0.73 | 4,092; 0.94 | 4,258; 0.9 | 2,683; 0.93 |
| the slowest machine: cores for nodes; lab; kernel and the rest; stolen; idle | 2.69; 0.29; 0.12; 4.01; 0.89 | 3.06; 0.22; 0.92; 0.56; 3.23 | 3.5; 0.3; 0.5; 2.68; 1.02 | 3.31; 0.33; 0.11; 3.48; 0.77 |
| the slowest machine: a node runs; waits for a core, % | 8.42; 46.7 | 9.55; 22.5 | 10.9; 51.7 | 10.3; 62.7 |
| the slowest machine: MB/s received; written; read back | 12.5; 195; 0.45 | 16.8; 234; 32.4 | 11.6; 221; 39.4 | 20.2; 313; 32 |
| the slowest machine: writes a second; ms a write | 1,152; 6.1 | 1,603; 9.58 | 1,360; 3.84 | 993; 5.91 |
| why the last was last | It lost 4 cores. | Its disk stalled for 0.5 s at a time. | It was slower, and lost 2.7 cores. | It lost 3.5 cores, and started late. |

The nodes with gaps are those whose disks were emptied. The same orders took 0.085 core here and 0.075 in the trial. We put that down to the machines, and did not run the two commits side by side.

## What stands in the way

The typical message takes five times the limit to reach half of the machines.

- **Up to the 90%, nodes mostly wait for one another's turns,** beside three idle cores of eight. Of the 203 ms, 70 pass before the first disk, and a hop takes 6 to 7. [Turns of 5 ms](spending-idle-cores.md) gained 44 ms for a sixth more CPU, and lengthened the tail.
- **State adds 0.015 core, or 18%,** where the aim was 10%. The profile is flat, and has the allocator and the tables' search trees on top. [A build that is optimised by a profile](cold-caches.md) would take 11% off the whole.
- **State adds 50 MB/s of writes and 40 of reads to a machine's disk,** which 32 nodes share. That made slow disks the tail, where starved cores had been.
- **The median machine's p99 follows the slowest controller's machine, and any wait of the publishers.** Those waited for 20 s in all, summed over 40 controllers. We did not separate the two causes.
- **A machine that returns empty held the publishers for up to 17 s,** although it took over twice the load.

The third and the last of these were worked on afterwards: packs are compacted later, and a machine that returns empty is at first not waited for. The third hire tried both.

## The questions for the third hire

6. Does a machine that returns empty still hold the publishers? The simulator says no, but it had also missed the wait.
7. What do later compactions gain on the machines' shared disks, in a run that is long enough to reach them? One run on one machine had a worse p99 with them.

## The runs of e63b880c

Both failed, on a third set of machines, and neither lost a message.

| typical / slowest 1%, ms | [100 s](../bench/fleet/reports/site-long.json) | [60 s with failing machines](../bench/fleet/reports/site-failures-2.json) |
| --- | --: | --: |
| acknowledged | 69.9% | 100.0% |
| wrong; missing; nodes with gaps | 0; 0; 0 | 0; 0; 32 |
| on the first node's disk | 12,668 / ∞ | 62.6 / 6,442 |
| half of the machines had finished | 13,448 / ∞ | 193 / 6,507 |
| 90% had | 15,152 / ∞ | 266 / 6,704 |
| the last had | 41,800 / ∞ | 3,150 / 9,124 |
| the publisher had its answer | 327 / 52,028 | 280 / 6,704 |
| the median machine's p99 | ∞ | 6,442 |
| machines whose typical wait was over 1 s | 128 | 1 |
| nodes that left `ready` | 1,850 | 380 |
| cores a node; MiB | 0.0819; 61.5 | 0.101; 56.7 |
| millions of statements checked; signatures; copies on spares | 15.3; 2.82; 24.4 | 9.76; 4.92; 12.6 |
| a node and second: statements checked; files made | 26.4; 1.3 | 28.1; 1.4 |
| `get` had its answer | 8.9 / 344 | 11.3 / 347 |
| `get` answered; refused | 57,764; 738 | 34,276; 168 |
| `apply` started an order | 998 / 60,714 | 446 / 33,904 |
| `apply` started on a value | 1,591 / 54,545 | 624 / 25,328 |
| the quickest 90% of the machines: cores for nodes; lab; kernel and the rest; stolen; idle | 2.57; 0.2; 0.97; 0.51; 3.74 | 3.21; 0.27; 1.08; 0.47; 2.97 |
| the quickest 90% of the machines: a node runs; waits for a core, % | 8.04; 14.4 | 10; 14.5 |
| the quickest 90% of the machines: MB/s received; written; read back | 9.31; 161; 44.8 | 12; 242; 7.88 |
| the quickest 90% of the machines: writes a second; ms a write | 3,380; 0.87 | 4,834; 0.8 |
| the slowest machine: cores for nodes; lab; kernel and the rest; stolen; idle | 2.27; 0.19; 0; 5.01; 0.76 | 2.67; 0.26; 0; 4.93; 0.52 |
| the slowest machine: a node runs; waits for a core, % | 7.1; 45.4 | 8.34; 71.6 |
| the slowest machine: MB/s received; written; read back | 12.9; 141; 21 | 16; 218; 1.45 |
| the slowest machine: writes a second; ms a write | 868; 11.6 | 545; 14.3 |

- **The long run was held from second 24 on.** The slowest machines were one that had lost five cores, and two with idle cores whose disks stalled for 0.8 and 1.1 s. We kept no statuses, so we cannot say whether the site went at their pace or below it.
  It was the first run on fresh machines, as were the other two runs whose tail was worst. A virtual disk may be slow for blocks that it has never written, so a later hire should write the disks once beforehand.
- **Later compaction cut the reads from 41 to 8 MB/s, but only until the packs had filled the shared disks,** which ended 97% full in place of 78%. So a run of 60 s flatters it. The trouble began long before that, so we kept it.
- **The empty machine caught up in 17 s in place of 29, and the publishers waited a third as long.** A starved machine was up to 9 s behind meanwhile, so the remaining wait may be for either. The empty nodes still skipped 2,408 times.
- **`apply` on the starved machine had not acted on its last 125 and 104 messages,** 20 s after the drain. We gave the machines back before we saw that, and have not its log. It waits for each value to settle, one at a time, and its slowest 1% took 18 to 60 s in every run with state. That points to slowness, but does not rule out a hang.

## Were those waits needed?

We went back to the two reports in which publishers waited longest. They count, for each second, the messages that reached their last node.

| | [100 s at e63b880c](../bench/fleet/reports/site-long.json) | [45 s at 723bb64e](../bench/fleet/reports/site-trial-1.json) |
|---|--:|--:|
| messages a second that reached the last node, while it was slowest | 133, in seconds 30 to 64 | 190, in seconds 0 to 19 |
| and in five good seconds, later | 10,495 | 4,097 |
| MB/s received by the slowest machine; by the quickest 90% | 12.9; 9.3 | 15.6; 7.2 |
| its nodes waited for a core, % | 45 | 55 |

- **The wait was not too early.** In the long run 52,000 messages reached their last node in seconds 70 to 74. That is 17 s of the load, and the report gives the logs 18.5 s. If most of those were a backlog, a much later wait would have been a gap.
- **Nor does it seem too hard.** The last node took under a tenth of the load for half a minute, and still had that backlog afterwards.
- **The slow nodes did not use the wait.** A node that can take 10,000 a second took 133, while its machine received more bytes than the quick ones. A lack of cores alone does not explain that, unless the stolen share swung as widely. We have no statuses from then, and have not reproduced it. [Simulated nodes on very slow links](bugs/slow-links-fill-with-control-frames.md) stall too, but we do not know that the cause is the same.
