# The runs of release 0.4.0 on many machines

These runs sent routes and policy as plain orders. [SCALE.md](../bench/SCALE.md) has the current figures.

**4,096 real daemons on 128 shared machines carry the peak of 3,000 orders a second, but a very slow machine can fall past the short logs of these runs.** In each of the eleven runs below, all orders were acknowledged, and no node delivered a wrong one.

- On machines of which at most a third were starved, all five runs that have a verdict held, with commits from c8185a82 to da83f2fd. The median machine's p99 was 0.3 to 0.4 s.
- The release's code, 5177d8a0, got only worse machines, and **held in three runs of six.** In the other three, the nodes of one or two machines reported gaps. It met neither target for the wait.

A node takes 0.08 core and at most 48 MiB. The goal of 25 ms is far off on these machines.

Each run has 40 controllers, orders in real formats, and a liar and a paused node beside the busiest controller. The daemons have their defaults, except that a log keeps only 176 MiB, in segments of 16,
since 32 logs share a disk of 8 GiB. That is under 30 s of the peak. A subscriber on every node reads every byte, and the lab [compares it](../docs/development/lab.md) with what was sent.

Times are p50 / p99 in ms, from when a publish was due until it was on the last healthy node's disk. Each name links to its report, which has the command and the commit.

**The machines** were shared cloud VMs with 8 AMD EPYC cores, so a node has a quarter of a core at most. Their traffic passes through tunnels, their speeds differ by up to a factor of two, and each hire gave other machines.
A machine counts as *starved* if its hypervisor withheld a core or more. *Cores a node* is the daemon's mean.

## The peak, on the release's code

The first three runs of 5177d8a0 had one set of machines, and the last three another. Two more runs on the first set are there for comparison: `old` is de73b5bb, and `late-spares` is 5177d8a0 with [that commit's timeouts for the spares](where-the-time-goes.md#the-runs-of-5177d8a0).

| run | s | taken | last node | outside the slowest 2% | the median machine | cores a node | MiB | starved machines | wrong / missing |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [0.4-final-1](../bench/fleet/reports/0.4-final-1.json) | 60 | 100.0% | 5,025 / 21,040 | 1,048 / 7,478 | 264 / 1,156 | 0.0812 | 44 | 79 | 0 / 0 |
| [0.4-final-2](../bench/fleet/reports/0.4-final-2.json) | 60 | 100.0% | 1,685 / 6,976 | 1,168 / 3,881 | 277 / 1,604 | 0.0825 | 44.9 | 86 | 0 / 0 |
| [0.4-final-3](../bench/fleet/reports/0.4-final-3.json) (failed) | 60 | 100.0% | ∞ / ∞ | 1,252 / 4,078 | 249 / 1,511 | 0.0825 | 47.1 | 78 | 0 / 3,481,848 |
| [0.4-final-4](../bench/fleet/reports/0.4-final-4.json) (failed) | 60 | 100.0% | 28,927 / ∞ | 1,424 / 25,929 | 219 / 5,550 | 0.0786 | 46.8 | 57 | 0 / 2,742,289 |
| [0.4-final-5](../bench/fleet/reports/0.4-final-5.json) | 60 | 100.0% | 3,444 / 20,019 | 1,027 / 4,781 | 239 / 675 | 0.0807 | 43.4 | 72 | 0 / 0 |
| [0.4-final-6](../bench/fleet/reports/0.4-final-6.json) (failed) | 60 | 100.0% | 16,737 / ∞ | 1,936 / 7,259 | 218 / 860 | 0.0794 | 46.6 | 67 | 0 / 2,704,809 |
| [0.4-crowded-late-spares](../bench/fleet/reports/0.4-crowded-late-spares.json) | 60 | 100.0% | 8,260 / 27,524 | 2,768 / 10,592 | 239 / 1,058 | 0.0811 | 44.5 | 80 | 0 / 0 |
| [0.4-crowded-old](../bench/fleet/reports/0.4-crowded-old.json) | 60 | 100.0% | 1,048 / 5,950 | 885 / 1,975 | 278 / 851 | 0.0818 | 43.7 | 76 | 0 / 0 |

In run 3 the machine that failed had lost 5.8 of its 8 cores. In runs 4 and 6 the disks of those that failed stalled for 0.8 to 1.7 s, and took 24 to 41 ms for a write.
The median machine's p99 is high because some slow machines held controllers, whose orders were then late everywhere.

## The peak, on better machines

The three runs named `peak` are of c8185a82, on one set of machines. On another set, `old` is de73b5bb and `new` is da83f2fd.

| run | s | taken | last node | outside the slowest 2% | the median machine | cores a node | MiB | starved machines | wrong / missing |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [0.4-peak-1](../bench/fleet/reports/0.4-peak-1.json) | 60 | 100.0% | 494 / 1,048 | 480 / 949 | 190 / 379 | 0.0829 | 38.8 | 31 | 0 / 0 |
| [0.4-peak-2](../bench/fleet/reports/0.4-peak-2.json) | 60 | 100.0% | 368 / 1,771 | 327 / 671 | 186 / 300 | 0.0804 | 39.2 | 34 | 0 / 0 |
| [0.4-peak-3](../bench/fleet/reports/0.4-peak-3.json) | 60 | 100.0% | 372 / 843 | 327 / 698 | 185 / 305 | 0.0804 | 38.7 | 28 | 0 / 0 |
| [0.4-pair-new](../bench/fleet/reports/0.4-pair-new.json) | 60 | 100.0% | 418 / 1,027 | 324 / 756 | 175 / 289 | 0.0771 | 39.6 | 40 | 0 / 0 |
| [0.4-pair-old](../bench/fleet/reports/0.4-pair-old.json) | 60 | 100.0% | 435 / 1,203 | 402 / 851 | 197 / 334 | 0.0849 | 38.8 | 34 | 0 / 0 |

| in each run | target | these five runs | the six of 5177d8a0 |
|---|--:|--:|--:|
| runs with nothing missing | all | 5 | **3** |
| the median machine's p99, ms | 400 | 289 to 379 | **675 to 5,550** |
| p99 to the last node, ms | 2,000 | 843 to 1,771 | **6,976 or more** |
| nodes that left `ready` on machines that were not starved | 0 | 0 | **32 or more** |
| cores a node | 0.06 | **0.077 to 0.085** | **0.079 to 0.083** |
| memory of the largest node, MiB | 64 | 40 | 47 |

Three more runs of c8185a82 have no verdict, because the summaries of 57 machines were lost before they were merged. The other 71 had nothing wrong or missing, and a p99 of 1,180 to 2,557 to their last node.

## Earlier commits of this release

| run | s | taken | last node | outside the slowest 2% | the median machine | cores a node | MiB | starved machines | wrong / missing |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [0.4-start-peak](../bench/fleet/reports/0.4-start-peak.json) (failed) | 30 | 87.4% | ∞ / ∞ | ∞ / ∞ | 3,804 / ∞ | 0.119 | 46.6 | 57 | 2,762 / 3,988,643 |
| [0.4-trial-1](../bench/fleet/reports/0.4-trial-1.json) | 30 | 100.0% | 3,479 / 9,978 | 1,995 / 4,372 | 345 / 1,467 | 0.0869 | 47.7 | 74 | 0 / 0 |
| [0.4-trial-2](../bench/fleet/reports/0.4-trial-2.json) (failed) | 60 | 86.8% | 21,040 / ∞ | 21,040 / ∞ | 266 / ∞ | 0.0798 | 47.9 | 79 | 0 / 523,327 |
| [0.4-trial-3](../bench/fleet/reports/0.4-trial-3.json) | 60 | 100.0% | 3,278 / 7,938 | 414 / 1,058 | 191 / 339 | 0.0771 | 42.7 | 35 | 0 / 0 |
| [0.4-floor](../bench/fleet/reports/0.4-floor.json) | 8 | 100.0% | 5,177 / 8,343 | 2,881 / 5,550 | 41 / 270 | 0.0524 | 17.9 | 87 | 0 / 0 |

| run, one of each | |
|---|---|
| `start-peak` | It has the data path of 0.3.0. Its lab counted the skips of one machine's nodes as wrong, which the lab now counts as missing. |
| `trial-1`, `trial-3` | One machine had lost 5.3 cores, and fell 8 to 11 s behind. |
| `trial-2` | The disks of four machines stalled, and the busiest controller was then held back. No later run has had such stalls, so the mends have not been tried on such machines. |
| `floor` | [One copy down one tree](../docs/development/lab-fleet.md#the-floor), with no votes, cryptography or faults. It does not compress, so it ran at a quarter of the rate. |

[The journal](where-the-time-goes.md) says where the time goes, and what stands in the way.

## Machines that fail

These runs are at the peak, with 27 scattered nodes dead throughout. In each, one machine's nodes were paused for 3 s. The first two are of c8185a82, `failures` is of bc9ebe6c, those that end in 2 are of da83f2fd, and the last is of 5177d8a0.

| run | s | taken | last node | outside the slowest 2% | the median machine | cores a node | MiB | starved machines | wrong / missing |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [0.4-outages](../bench/fleet/reports/0.4-outages.json) (failed) | 60 | 100.0% | 364 / 1,277 | 272 / 958 | 191 / 860 | 0.0882 | 44.8 | 17 | 1 / 850,506 |
| [0.4-blackout](../bench/fleet/reports/0.4-blackout.json) | 60 | 82.8% | 375 / 1,482 | 321 / 1,134 | 201 / 894 | 0.0696 | 46.7 | 29 | 0 / 0 |
| [0.4-failures](../bench/fleet/reports/0.4-failures.json) (failed) | 60 | 100.0% | 14,854 / ∞ | 556 / 3,150 | 235 / 1,652 | 0.0817 | 43.2 | 41 | 0 / 975,560 |
| [0.4-failures-2](../bench/fleet/reports/0.4-failures-2.json) | 60 | 100.0% | 452 / 2,076 | 354 / 756 | 180 / 305 | 0.0798 | 41.4 | 35 | 0 / 0 |
| [0.4-blackout-2](../bench/fleet/reports/0.4-blackout-2.json) | 60 | 76.3% | 410 / 1,264 | 294 / 608 | 177 / 422 | 0.0705 | 41.7 | 20 | 0 / 0 |
| [0.4-blackout-3](../bench/fleet/reports/0.4-blackout-3.json) (failed) | 60 | 75.7% | 1,240 / 7,478 | 834 / 2,881 | 221 / 585 | 0.0778 | 42.6 | 58 | 0 / 588,330 |

| run | hosts | fault ended, s | nodes | caught up: p50 ms | max ms | slowest msg/s | times the live rate | longest wait of a healthy node, ms | stalled nodes |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [0.4-failures-2](../bench/fleet/reports/0.4-failures-2.json) | 44 | 27.5 | 32 | 4,880 | 5,132 | 6,980 | 2.32 | 2,810 | 70 |
| [0.4-failures-2](../bench/fleet/reports/0.4-failures-2.json) | 70 | 36 | 32 | 1,492 | 1,684 | 8,758 | 2.91 | 2,810 | 70 |
| [0.4-failures-2](../bench/fleet/reports/0.4-failures-2.json) | 104 | 44 | 32 | 13,455 | 13,979 | 12,463 | 4.14 | 2,810 | 70 |
| [0.4-blackout-2](../bench/fleet/reports/0.4-blackout-2.json) | 105 of them | 16.2 | 3,334 | 954 | 4,693 | 51 | 0.017 | 1,757 | 4,067 |
| [0.4-blackout-2](../bench/fleet/reports/0.4-blackout-2.json) | 20 of them | 17.2 | 639 | 1,314 | 5,002 | 170 | 0.0567 | 1,757 | 4,067 |
| [0.4-blackout-2](../bench/fleet/reports/0.4-blackout-2.json) | 9 | 18.3 | 31 | 1,797 | 1,999 | 6,027 | 2.01 | 1,757 | 4,067 |
| [0.4-blackout-2](../bench/fleet/reports/0.4-blackout-2.json) | 82, 117 | 20.9 | 63 | 16,401 | 20,118 | 3,678 | 1.23 | 1,757 | 4,067 |
| [0.4-blackout-2](../bench/fleet/reports/0.4-blackout-2.json) | 70 | 38 | 32 | 1,072 | 1,284 | 10,006 | 3.34 | 1,757 | 4,067 |
| [0.4-blackout-3](../bench/fleet/reports/0.4-blackout-3.json) | 67 of them | 16.1 | 2,125 | 1,688 | 9,123 | 118 | 0.0391 | 9,944 | 4,004 |
| [0.4-blackout-3](../bench/fleet/reports/0.4-blackout-3.json) | 45 of them | 17.1 | 1,433 | 1,511 | 9,741 | 169 | 0.0561 | 9,944 | 4,004 |
| [0.4-blackout-3](../bench/fleet/reports/0.4-blackout-3.json) | 13 of them | 18.2 | 414 | 4,503 | 21,680 | 1,727 | 0.573 | 9,944 | 4,004 |
| [0.4-blackout-3](../bench/fleet/reports/0.4-blackout-3.json) | 26, 53, 120 | 19.9 | 95 | 42,310 | 43,343 | 2,979 | 0.988 | 9,944 | 4,004 |
| [0.4-blackout-3](../bench/fleet/reports/0.4-blackout-3.json) | 70 | 38 | 32 | 1,135 | 1,341 | 9,833 | 3.26 | 9,944 | 4,004 |

- In `outages` one machine lost its power for 4 s, and another came back with an empty disk after the logs had turned over. All rejoined with no operator.
  The run counts as failed for two reasons. The empty nodes skipped what no log had any more, which the lab did not allow then. And the lab did not find one such node's messages of one source in its log. [Its reader stopped at a hole](failing-machines.md#shown-but-not-logged) that the node had given up.
  The median machine's p99 was 860 ms. The busiest controller's machine was starved, and there was no calm run beside it, so we cannot say what the failures added.
- In `blackout` all machines lost their power, with their unsynced writes. Nothing that was acknowledged was lost. Orders flowed again within 3 s of the restart. What came due meanwhile was not sent, or not answered.
- In `failures` one machine lost its power for 4 s, and another's disks were emptied. Both rejoined with no operator, and every order was acknowledged.
  **The run failed because of a machine with no fault.** Its cores seem to have been about 1.6 times slower than the median's, and it lost two of them. It fell 27 s behind, which is past these short logs, and its 32 nodes reported gaps.
  That machine held a controller, whose orders set the other machines' p99. So the ratio of that p99 to calm, 1.28, says little. That commit also wrote links in [a wave](wave.md), which cost about 40 ms and is no longer in the product.
- `failures-2` had the same faults, and all three machines rejoined with no operator. **The median machine's p99 was 1.14 times that of the run's calm,** against a target of 1.5. For the last node, on a starved machine, it was 2.1 times.
- In `blackout-2` nothing that was acknowledged was lost, and the whole load flowed again 5 s after the restart.
- In `blackout-3` that took 10 s. **The run failed,** because two machines that had lost over 4 cores each took 43 s to catch up, and 21 nodes fell past the short logs. The other 126 machines had every acknowledged order.

## One machine

`toruscast-lab run` carried the same load and faults on 512 nodes (8x8x8), which shared one machine of 32 cores, with logs of 128 MiB on tmpfs. The commits took turns, for three runs of 12 s each, and the first 4 s do not count.

| | acknowledged | last node, p50 | p99 | cores a node |
|---|--:|--:|--:|--:|
| release 0.3.0 | 83 to 97% | never | never | 0.061 to 0.062 |
| 628f2bed | all | 321 to 330 | 425 to 480 | 0.051 to 0.053 |

da83f2fd then ran alone, three times for 15 s, and delivered everything on 0.057 core a node. Its p99 was 386, 415 and **2,108** ms, against a target of 500.
A node that catches up spent **0.58 to 0.68** of the CPU for each MB that it spends to keep up, against a target of a third.
One starved block of a torus of 216 nodes held nobody up. With two, which left 24 nodes a quarter of their usual CPU, **a publisher was held for 10 s** in three runs of three.
