# Earlier runs on many machines

These came before the quorum and the declared rate. [bench/SCALE.md](../bench/SCALE.md) has the newer ones.

Real daemons on many machines, with 40 controllers, the peak mix of random bytes, a liar and a paused node, and default settings.
Times are in ms, from when a publish was due until it was on the last healthy node's disk. **No run had a wrong delivery.**

| nodes, machines | the highest rate that held | what ran out above it |
|---|---|---|
| 128 on 8 | the peak, 3,000 msg/s | not tried |
| 1,024 on 64 | 1,500 msg/s on one hire. On another, 2,000 in some runs and not even 1,500 in others | the network of the machines from which the hypervisor withheld the most CPU time |
| 4,096 on 256 | not run | |

**The machines** were shared cloud VMs with 8 AMD EPYC cores and 8 GiB of disk for logs. Their network is a tunnel that uses the same
cores. Their speed differs widely, from one to the next and from minute to minute. In a bare TCP test on idle machines, 18 of 64 could not
send 250 MB/s, and the slowest sent 25. Sixteen nodes at the peak need about 220.

**What is checked.** Sixteen logs on one such disk keep their last 416 MiB each, which is 13 s of the peak. That part is compared byte for byte. Of the
rest, each message's identity, seq and order were checked as it was delivered.

**The floor** is [one copy down one tree](../docs/development/lab-fleet.md#the-floor) on the same machines, with the same writes, no cryptography and no faults.
Runs that are compared took turns on one hire. Each name links to its report, which has the commit, the machines and the command;
[the lab on several machines](../docs/development/lab-fleet.md) says how to repeat it. [Another page](round-trips.md) tells what broke on the way.

## 128 nodes on 8 machines

| run | commit | msg/s | last node: p50 / p99 / max ms | 99% of nodes: p50 / p99 ms | p50 of the last second | cores a node | MiB | wire ratio | busiest host: cores | sent MB/s | wrong / missing |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [128-floor-1](../bench/fleet/reports/128-floor-1.json) | 87d7a3e | 3,022 | 7.3 / 11.7 / 28.4 | 7 / 11.1 | 7.2 | 0.121 | 6.17 | 0.993 | 3.62 | 31.7 | 0 / 0 |
| [128-floor-2](../bench/fleet/reports/128-floor-2.json) | 87d7a3e | 3,010 | 7.7 / 13.8 / 28.8 | 7.4 / 12.8 | 8 | 0.122 | 6.18 | 0.993 | 3.63 | 31.8 | 0 / 0 |
| [128-floor-3](../bench/fleet/reports/128-floor-3.json) | 87d7a3e | 3,011 | 8.2 / 13.9 / 26.8 | 7.9 / 12.8 | 8 | 0.125 | 6.16 | 0.993 | 4.06 | 31.8 | 0 / 0 |
| [128-run-1](../bench/fleet/reports/128-run-1.json) | 87d7a3e | 3,022 | 43.8 / 170 / 340 | 41.8 / 170 | 40.6 | 0.233 | 43.6 | 1.14 | 5.82 | 180 | 0 / 0 |
| [128-run-2](../bench/fleet/reports/128-run-2.json) | 87d7a3e | 3,010 | 46.2 / 308 / 519 | 44.6 / 274 | 42.2 | 0.236 | 42.1 | 1.14 | 5.88 | 183 | 0 / 0 |
| [128-run-3](../bench/fleet/reports/128-run-3.json) | 87d7a3e | 3,011 | 47.4 / 133 / 297 | 45 / 145 | 45.4 | 0.235 | 44.2 | 1.11 | 5.83 | 179 | 0 / 0 |

| runs | p50 ms, median run | p50 ms, worst run | p99 ms, median run | p99 ms, worst run |
| --- | --: | --: | --: | --: |
| `128-run-*` (3) over `128-floor-*` (3) | 46.2 / 7.7 = **6** | 47.4 / 8.2 = **5.78** | 170 / 13.8 = **12.3** | 308 / 13.9 = **22.2** |

The peak holds, far above the floor's latency. Each machine holds whole rings of this small torus. The floor's one tree does most of its branching inside them, and sends
27 MB/s from a machine. Six trees that may share no node cannot do that, and send 150. The queues in the tunnels then lengthen every hop.

## 1,024 nodes on 64 machines

The `old` runs are of 5244d55.

| run | commit | msg/s | last node: p50 / p99 / max ms | 99% of nodes: p50 / p99 ms | p50 of the last second | cores a node | MiB | wire ratio | busiest host: cores | sent MB/s | wrong / missing |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [1024-1500-floor-1](../bench/fleet/reports/1024-1500-floor-1.json) | 6989a2a | 1,511 | 10,913 / 15,925 / 16,084 | 2,909 / 9,978 | 9,215 | 0.0703 | 47.5 | 1 | 6.28 | 105 | 0 / 0 |
| [1024-1500-floor-2](../bench/fleet/reports/1024-1500-floor-2.json) | 6989a2a | 1,500 | 6,069 / 9,685 / 9,880 | 2,660 / 6,907 | 4,975 | 0.0724 | 33.9 | 1 | 5.98 | 102 | 0 / 0 |
| [1024-1500-floor-3](../bench/fleet/reports/1024-1500-floor-3.json) | 6989a2a | 1,509 | 6,637 / 11,132 / 11,356 | 4,687 / 8,681 | 6,572 | 0.0726 | 33.7 | 1 | 6 | 109 | 0 / 0 |
| [1024-1500-old-1](../bench/fleet/reports/1024-1500-old-1.json) | 5244d55 | 1,511 | 1,508 / 14,174 / 15,575 |  |  | 0.248 | 38.5 | 1.47 | 7.28 | 164 | 0 / 0 |
| [1024-1500-old-2](../bench/fleet/reports/1024-1500-old-2.json) | 5244d55 | 1,500 | 172 / 11,028 / 14,097 |  |  | 0.249 | 34.1 | 1.5 | 7.11 | 163 | 0 / 0 |
| [1024-1500-old-3](../bench/fleet/reports/1024-1500-old-3.json) | 5244d55 | 1,509 | 293 / 9,244 / 10,510 |  |  | 0.251 | 34.5 | 1.49 | 7.19 | 167 | 0 / 0 |
| [1024-1500-run-1](../bench/fleet/reports/1024-1500-run-1.json) | 6989a2a | 1,511 | 264 / 826 / 1,068 | 167 / 354 | 266 | 0.151 | 35.7 | 1.18 | 6.93 | 132 | 0 / 0 |
| [1024-1500-run-2](../bench/fleet/reports/1024-1500-run-2.json) | 6989a2a | 1,500 | 199 / 620 / 1,112 | 133 / 308 | 153 | 0.152 | 35.5 | 1.17 | 6.75 | 131 | 0 / 0 |
| [1024-1500-run-3](../bench/fleet/reports/1024-1500-run-3.json) | 6989a2a | 1,509 | 188 / 394 / 579 | 123 / 277 | 195 | 0.15 | 34.8 | 1.14 | 6.64 | 128 | 0 / 0 |
| [1024-2000-run-1](../bench/fleet/reports/1024-2000-run-1.json) | 6989a2a | 1,974 | 5,334 / 9,494 / 9,494 | 3,767 / 8,768 | 5,228 | 0.194 | 41.7 | 1.38 | 6.77 | 201 | 0 / 0 |
| [1024-3000-floor-1](../bench/fleet/reports/1024-3000-floor-1.json) | 6989a2a | 3,022 | 26,188 / 37,096 / 37,467 | 17,767 / 30,706 | 35,296 | 0.0812 | 157 | 1 | 6.44 | 188 | 0 / 0 |
| [1024-3000-old-1](../bench/fleet/reports/1024-3000-old-1.json) | 5244d55 | 3,021 | 7,249 / 12,485 / 12,786 |  |  | 0.278 | 41.1 | 1.37 | 7.22 | 219 | 0 / 0 |
| [1024-3000-run-1](../bench/fleet/reports/1024-3000-run-1.json) (failed) | 6989a2a | 3,022 | 26,188 / ∞ / ∞ | 19,625 / ∞ | 30,706 | 0.242 | 48.7 | 1.46 | 7.15 | 261 | 0 / 325,786 |
| [1024-3000-run-2](../bench/fleet/reports/1024-3000-run-2.json) | 6989a2a | 3,000 | 11,022 / 16,408 / 16,408 | 9,215 / 15,925 | 9,589 | 0.229 | 46.6 | 1.55 | 6.87 | 278 | 0 / 0 |

| runs | p50 ms, median run | p50 ms, worst run | p99 ms, median run | p99 ms, worst run |
| --- | --: | --: | --: | --: |
| `1024-1500-run-*` (3) over `1024-1500-old-*` (3) | 199 / 293 = **0.678** | 264 / 1,508 = **0.175** | 620 / 11,028 = **0.0562** | 826 / 14,174 = **0.0583** |

![p50 and p99 of time to the last healthy node against when the message was due, s](../bench/fleet/seconds.svg)

**On this hire 1,500 msg/s held, and 2,000 did not.** At the peak the old code fell less far behind than the new, which then adds parity and spares to the load. In the first run at the peak some nodes fell further behind than the logs reach, and stopped with messages missing.

**The floor fell behind even at 1,500,** so a ratio to it would mean nothing here. It sends nearly all of a machine's bytes through two tunnels, and a few tunnels could not
carry them: their sockets had 4 MB waiting. The product spreads more bytes over six tunnels, and can do without the slowest.

These machines set the tail:

| run | host | processor | delay began here | held the last node | p99 ms | max ms | busy cores | stolen cores | CPU pressure | sent MB/s | received MB/s | resent/s | ms a write | disk stall ms |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [1024-1500-run-1](../bench/fleet/reports/1024-1500-run-1.json) | 18 | AMD EPYC | 88% | 100% | 826 | 1,068 | 6.7 | 3.1 | 0.452 | 90.2 | 150 | 131 | 2.92 | 11.4 |
| [1024-1500-run-1](../bench/fleet/reports/1024-1500-run-1.json) | 26 | AMD EPYC | 6% |  | 387 | 705 | 6.93 | 2.79 | 0.533 | 120 | 116 | 38.3 | 3.39 | 23.7 |
| [1024-1500-run-1](../bench/fleet/reports/1024-1500-run-1.json) | 17 | AMD EPYC | 2% |  | 350 | 509 | 5.42 | 0.877 | 0.355 | 117 | 122 | 1 | 0.68 | 0 |
| [1024-1500-run-1](../bench/fleet/reports/1024-1500-run-1.json) | mean of 64 |  |  |  | 274 | 439 | 4.93 | 0.743 | 0.306 | 120 | 119 | 6.8 | 0.669 | 1.29 |
| [1024-2000-run-1](../bench/fleet/reports/1024-2000-run-1.json) | 54 | AMD EPYC | 100% | 100% | 9,494 | 9,494 | 6.44 | 2.35 | 0.426 | 46.3 | 218 | 103 | 2.16 | 10.3 |
| [1024-2000-run-1](../bench/fleet/reports/1024-2000-run-1.json) | mean of 64 |  |  |  | 1,442 | 1,670 | 5.72 | 0.935 | 0.397 | 175 | 172 | 56.1 | 1.16 | 1.86 |
| [1024-3000-run-2](../bench/fleet/reports/1024-3000-run-2.json) | 0 | AMD EPYC | 100% |  | 14,417 | 15,152 | 6.51 | 2.51 | 0.471 | 32.6 | 219 | 11 | 2.57 | 19.2 |
| [1024-3000-run-2](../bench/fleet/reports/1024-3000-run-2.json) | 59 | AMD EPYC |  | 100% | 16,408 | 16,408 | 6.49 | 2.8 | 0.41 | 49.2 | 216 | 2.29 | 2.66 | 0 |
| [1024-3000-run-2](../bench/fleet/reports/1024-3000-run-2.json) | mean of 64 |  |  |  | 13,766 | 13,986 | 6.08 | 0.759 | 0.46 | 207 | 200 | 145 | 1.53 | 4.64 |
| [1024-3000-floor-1](../bench/fleet/reports/1024-3000-floor-1.json) | 26 | AMD EPYC | 100% | 100% | 37,096 | 37,467 | 6.21 | 3.47 | 0.327 | 103 | 55.9 | 138 | 2.07 | 0 |
| [1024-3000-floor-1](../bench/fleet/reports/1024-3000-floor-1.json) | mean of 64 |  |  |  | 3,050 | 3,257 | 3.99 | 0.933 | 0.201 | 141 | 138 | 59.8 | 0.628 | 0.5 |

Most had two or three of their cores withheld, and sent far less than the others. The disks are not the cause: with the logs in memory, the peak fell as far behind.
Neither did another congestion control help:

| run | commit | msg/s | last node: p50 / p99 / max ms | 99% of nodes: p50 / p99 ms | p50 of the last second | cores a node | MiB | wire ratio | busiest host: cores | sent MB/s | wrong / missing |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [trial-1500-floor-cubic](../bench/fleet/reports/trial-1500-floor-cubic.json) | 6989a2a | 1,517 | 2,507 / 4,595 / 4,687 | 1,736 / 3,692 | 1,956 | 0.0755 | 15 | 1 | 5.58 | 101 | 0 / 0 |
| [trial-1500-floor-malloc](../bench/fleet/reports/trial-1500-floor-malloc.json) | 6989a2a | 1,478 | 3,584 / 6,442 / 6,507 | 2,634 / 4,829 | 2,557 | 0.053 | 24.2 | 1 | 5.84 | 98.4 | 0 / 0 |
| [trial-2000-cubic](../bench/fleet/reports/trial-2000-cubic.json) | 6989a2a | 1,974 | 7,782 / 11,934 / 12,668 | 3,958 / 8,596 | 7,187 | 0.176 | 43.1 | 1.35 | 6.79 | 176 | 0 / 0 |
| [trial-2000-unbounded](../bench/fleet/reports/trial-2000-unbounded.json) | 65fbe4a | 2,019 | 949 / 2,557 / 3,150 | 530 / 1,754 | 620 | 0.185 | 42.1 | 1.3 | 6.69 | 202 | 0 / 0 |
| [trial-3000-cubic](../bench/fleet/reports/trial-3000-cubic.json) | 6989a2a | 3,000 | 10,913 / 15,768 / 15,925 | 10,487 / 15,611 | 9,685 | 0.236 | 45.2 | 1.53 | 6.88 | 269 | 0 / 0 |
| [trial-3000-tmpfs](../bench/fleet/reports/trial-3000-tmpfs.json) | 6989a2a | 3,000 | 14,707 / 22,113 / 22,334 | 12,923 / 20,421 | 14,417 | 0.199 | 41.7 | 1.45 | 6.95 | 269 | 0 / 0 |
| [trial-3000-unbounded](../bench/fleet/reports/trial-3000-unbounded.json) | 65fbe4a | 3,000 | 11,584 / 17,591 / 17,767 | 8,018 / 14,417 | 10,280 | 0.221 | 41.3 | 1.42 | 6.88 | 249 | 0 / 0 |

![p50 and p99 of time to the last healthy node against messages a second](../bench/fleet/load.svg)

![p50 and p99 of a node's own wait against hops from the controller](../bench/fleet/hops.svg)

**Bandwidth or a window?** Both limit the old code. At the peak the floor, which has no windows, fell behind too, so the network cannot carry that rate. But the old code also
has a window that stops it with bandwidth to spare: on one machine, `bench/slow-hops.toml` gives it a p99 of 32 s, and this code 0.6 s.
Its p99 at 1,500 msg/s looks like that, though we did not trace it there.

### Another hire

Here one machine, host 26, fell seconds behind in nine of twelve runs. In the other three, 2,000 msg/s held. Once it was replaced, 1,500 held, and the peak still did not.
The `unbounded` runs try [longer timeouts](round-trips.md).

| run | commit | msg/s | last node: p50 / p99 / max ms | 99% of nodes: p50 / p99 ms | p50 of the last second | cores a node | MiB | wire ratio | busiest host: cores | sent MB/s | wrong / missing |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [again-1500-full-parity-1](../bench/fleet/reports/again-1500-full-parity-1.json) | 6989a2a | 1,496 | 8,178 / 14,854 / 15,002 | 5,334 / 13,052 | 6,976 | 0.149 | 37.7 | 1.56 | 6.86 | 162 | 0 / 0 |
| [again-1500-full-parity-2](../bench/fleet/reports/again-1500-full-parity-2.json) | 6989a2a | 1,519 | 13,448 / 20,421 / 20,626 | 9,307 / 16,572 | 11,469 | 0.151 | 39.2 | 1.58 | 7.07 | 168 | 0 / 0 |
| [again-1500-full-parity-3](../bench/fleet/reports/again-1500-full-parity-3.json) | 6989a2a | 1,500 | 8,596 / 16,572 / 17,417 | 8,510 / 15,611 | 8,856 | 0.152 | 38.7 | 1.57 | 7.23 | 168 | 0 / 0 |
| [again-1500-run-1](../bench/fleet/reports/again-1500-run-1.json) | 6989a2a | 1,527 | 6,009 / 14,854 / 15,002 | 5,075 / 14,274 | 5,775 | 0.15 | 36.2 | 1.18 | 7.04 | 143 | 0 / 0 |
| [again-1500-run-2](../bench/fleet/reports/again-1500-run-2.json) | 6989a2a | 1,498 | 602 / 7,404 / 8,098 | 282 / 6,379 | 6,130 | 0.146 | 39.8 | 1.17 | 7.09 | 129 | 0 / 0 |
| [again-1500-run-3](../bench/fleet/reports/again-1500-run-3.json) | 6989a2a | 1,514 | 9,034 / 16,245 / 16,572 | 6,907 / 13,718 | 7,478 | 0.149 | 37.2 | 1.18 | 7.04 | 139 | 0 / 0 |
| [again-2000-run-1](../bench/fleet/reports/again-2000-run-1.json) | 6989a2a | 2,021 | 108 / 272 / 390 | 93.3 / 221 | 102 | 0.158 | 33.9 | 1.12 | 6.5 | 168 | 0 / 0 |
| [again-2000-run-2](../bench/fleet/reports/again-2000-run-2.json) | 6989a2a | 2,006 | 16,084 / 22,783 / 23,473 | 10,487 / 18,305 | 15,152 | 0.165 | 36.1 | 1.18 | 6.97 | 183 | 0 / 0 |
| [again-2000-run-3](../bench/fleet/reports/again-2000-run-3.json) | 6989a2a | 2,008 | 102 / 277 / 431 | 89 / 235 | 100 | 0.159 | 34.7 | 1.12 | 6.24 | 167 | 0 / 0 |
| [again-2000-unbounded-1](../bench/fleet/reports/again-2000-unbounded-1.json) | 65fbe4a | 2,013 | 9,880 / 17,944 / 18,673 | 8,856 / 16,408 | 9,400 | 0.167 | 37.7 | 1.19 | 7.13 | 183 | 0 / 0 |
| [again-2000-unbounded-2](../bench/fleet/reports/again-2000-unbounded-2.json) | 65fbe4a | 2,025 | 12,795 / 20,019 / 20,219 | 9,589 / 19,821 | 12,054 | 0.168 | 36.5 | 1.18 | 7.16 | 183 | 0 / 0 |
| [again-2000-unbounded-3](../bench/fleet/reports/again-2000-unbounded-3.json) | 65fbe4a | 2,002 | 110 / 556 / 771 | 94.2 / 372 | 357 | 0.16 | 33.6 | 1.12 | 6.47 | 170 | 0 / 0 |
| [replaced-1500](../bench/fleet/reports/replaced-1500.json) | 6989a2a | 1,498 | 126 / 280 / 390 | 108 / 211 | 120 | 0.147 | 34.2 | 1.14 | 6.78 | 124 | 0 / 0 |
| [replaced-1500-full-parity](../bench/fleet/reports/replaced-1500-full-parity.json) | 6989a2a | 1,514 | 135 / 435 / 698 | 115 / 269 | 118 | 0.156 | 34.4 | 1.55 | 6.79 | 166 | 0 / 0 |
| [replaced-3000](../bench/fleet/reports/replaced-3000.json) | 6989a2a | 3,013 | 16,245 / 26,714 / 26,981 | 14,707 / 25,929 | 15,925 | 0.242 | 43.6 | 1.48 | 7.11 | 266 | 0 / 0 |

## A machine is paused, and another loses power

One machine's nodes are paused for 3 s, and later another's power is cut. The two faults go on throughout.

| run | commit | msg/s | last node: p50 / p99 / max ms | 99% of nodes: p50 / p99 ms | p50 of the last second | cores a node | MiB | wire ratio | busiest host: cores | sent MB/s | wrong / missing |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [outages-1024](../bench/fleet/reports/outages-1024.json) | 6989a2a | 1,507 | 203 / 573 / 1,156 | 130 / 340 | 167 | 0.159 | 37 | 1.16 | 6.4 | 136 | 0 / 0 |
| [outages-128](../bench/fleet/reports/outages-128.json) | 6989a2a | 3,005 | 86.6 / 958 / 5,075 | 81.8 / 1,100 | 122 | 0.273 | 46.9 | 1.2 | 6.59 | 198 | 0 / 0 |
| [outages-128-before](../bench/fleet/reports/outages-128-before.json) (failed) | 842c635 | 3,005 | 102 / 1,702 / 5,177 | 97.8 / 1,588 | 37.2 | 0.277 | 47.3 | 1.21 | 6.99 | 199 | 0 / 32,577 |

| run | hosts | fault ended, s | nodes | caught up: p50 ms | max ms | slowest msg/s | times the live rate | longest wait of a healthy node, ms | stalled nodes |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [outages-1024](../bench/fleet/reports/outages-1024.json) | 27 | 11 | 16 | 3,421 | 3,845 | 2,694 | 1.79 | 1,151 | 15 |
| [outages-1024](../bench/fleet/reports/outages-1024.json) | 46 | 32.6 | 16 | 4,464 | 4,775 | 2,818 | 1.87 | 1,151 | 15 |
| [outages-128](../bench/fleet/reports/outages-128.json) | 6 | 11 | 16 | 3,389 | 3,496 | 5,484 | 1.82 | 5,031 | 78 |
| [outages-128](../bench/fleet/reports/outages-128.json) | 4 | 29.1 | 16 | 16,720 | 17,168 | 3,618 | 1.2 | 5,031 | 78 |

**On 1,024 nodes** at 1,500 msg/s nothing was lost, and the slowest nodes caught up at 1.8 and 1.9 times the live rate. On 61 of the other 62 machines no node waited a second.
The longest wait was 1.16 s, on the machine with the most stolen time, while the one that had lost power was catching up.

**On 128 nodes** a machine is a whole plane of a thin torus. Together with the two faults it stalls some nodes for as long as it is away, as
[the model](../docs/design/tail-stalls.md) predicts. In `outages-128-before` the lab also read every restarted log out again. That slowed the machine so much that three nodes fell behind retention.
Sources share a slow catch-up about evenly, so the busiest falls further behind until the others are done. Keep logs for the outage and the catching up together.

## A storm

Beside that load, one controller is given a second's worth of extra messages, all of 64 KB: 3,000 on 128 nodes, and 1,500 on 1,024.

| run | seconds of burst | offered msg/s | completed msg/s | completed MB/s | its p50 / p99 ms | others' p50 / p99 ms |
| --- | --: | --: | --: | --: | --: | --: |
| [storm-1024](../bench/fleet/reports/storm-1024.json) | 1 | 1,608 | 37 | 0.413 | 15,152 / 17,944 | 5,228 / 12,668 |
| [storm-128](../bench/fleet/reports/storm-128.json) | 1 | 3,155 | 273 | 17.3 | 6,637 / 14,561 | 288 / 3,057 |
| [storm-128-before](../bench/fleet/reports/storm-128-before.json) | 1 | 3,155 | 436 | 27.8 | 5,334 / 13,314 | 297 / 9,215 |

The machines have little room beyond the load itself, so the storm takes many seconds and **the others wait seconds too.** The run on 1,024 nodes was already a
second behind when the storm began. `storm-128-before` is of a commit at which a storm could take the lanes of the busiest controller. The sharing of lanes changed once more after these runs, in 3e7cee7.

## 27 nodes, one to a machine

3,000 msg/s of sizes uniform in 2 to 64 KB, with no faults, is 104 MB/s to every disk. The quickest round trips took 1.2 ms, and 3.2 ms when delay was added to aim at 4.

| run | commit | msg/s | last node: p50 / p99 / max ms | 99% of nodes: p50 / p99 ms | p50 of the last second | cores a node | MiB | wire ratio | busiest host: cores | sent MB/s | wrong / missing |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [27-1ms-floor-1](../bench/fleet/reports/27-1ms-floor-1.json) | 6989a2a | 3,022 | 8,018 / 12,054 / 12,054 | 8,018 / 12,054 | 6,572 | 0.255 | 596 | 0.963 | 3.79 | 208 | 0 / 0 |
| [27-1ms-run-1](../bench/fleet/reports/27-1ms-run-1.json) | 6989a2a | 3,022 | 55.2 / 3,057 / 3,213 | 55.2 / 3,027 | 49.8 | 0.579 | 51.5 | 1.09 | 5.23 | 242 | 0 / 0 |
| [27-1ms-run-2](../bench/fleet/reports/27-1ms-run-2.json) | 6989a2a | 3,010 | 33 / 184 / 347 | 33 / 195 | 42.6 | 0.547 | 50.7 | 1.09 | 4.89 | 241 | 0 / 0 |
| [27-1ms-run-3](../bench/fleet/reports/27-1ms-run-3.json) | 6989a2a | 3,011 | 25.8 / 54.7 / 102 | 26 / 53.2 | 25 | 0.561 | 50.1 | 1.05 | 3.93 | 233 | 0 / 0 |
| [27-4ms-floor-1](../bench/fleet/reports/27-4ms-floor-1.json) | 6989a2a | 3,022 | 894 / 4,372 / 4,460 | 894 / 4,372 | 14.2 | 0.249 | 253 | 0.963 | 3.09 | 208 | 0 / 0 |
| [27-4ms-run-1](../bench/fleet/reports/27-4ms-run-1.json) | 6989a2a | 3,022 | 35.4 / 98.7 / 191 | 35.4 / 90.6 | 31.2 | 0.564 | 50.6 | 1.06 | 4.24 | 239 | 0 / 0 |
| [27-4ms-run-2](../bench/fleet/reports/27-4ms-run-2.json) | 6989a2a | 3,010 | 39.6 / 978 / 1,112 | 39.6 / 997 | 38.1 | 0.57 | 52.4 | 1.07 | 4.06 | 241 | 0 / 0 |
| [27-4ms-run-3](../bench/fleet/reports/27-4ms-run-3.json) | 6989a2a | 3,011 | 36.9 / 115 / 193 | 36.6 / 113 | 36.6 | 0.576 | 49.6 | 1.05 | 4.58 | 233 | 0 / 0 |

No backlog grew to the end of a run. In `27-1ms-run-1` one machine, which lacked 2.9 of its cores, was up to 3 s behind for the first 13 s. In `27-4ms-run-2` one controller's messages were up to a second late for 3 s.
The floor fell behind on that same slow machine in both of its runs.

## 4,096 nodes on 64 machines

A tenth of the peak, with 64 nodes on each machine's 8 cores. The `again` runs were on the hire with the slow host 26, which fell behind in `4096-again-run-1`.

| run | commit | msg/s | last node: p50 / p99 / max ms | 99% of nodes: p50 / p99 ms | p50 of the last second | cores a node | MiB | wire ratio | busiest host: cores | sent MB/s | wrong / missing |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [4096-again-old-1](../bench/fleet/reports/4096-again-old-1.json) | 5244d55 | 303 | 402 / 873 / 1,046 |  |  | 0.0797 | 27.6 | 1.51 | 7.73 | 81.3 | 0 / 0 |
| [4096-again-old-2](../bench/fleet/reports/4096-again-old-2.json) | 5244d55 | 300 | 251 / 365 / 421 |  |  | 0.0792 | 25.9 | 1.52 | 7.71 | 80.4 | 0 / 0 |
| [4096-again-run-1](../bench/fleet/reports/4096-again-run-1.json) | 6989a2a | 308 | 12,054 / 18,673 / 19,048 | 6,572 / 15,611 | 10,383 | 0.0738 | 35.6 | 1.62 | 7.6 | 93.3 | 0 / 0 |
| [4096-again-run-2](../bench/fleet/reports/4096-again-run-2.json) | 6989a2a | 304 | 228 / 357 / 462 | 179 / 280 | 174 | 0.0696 | 31.2 | 1.62 | 7.37 | 85 | 0 / 0 |
| [4096-on-64](../bench/fleet/reports/4096-on-64.json) | 6989a2a | 309 | 217 / 330 / 462 | 180 / 272 | 219 | 0.0744 | 32.9 | 1.57 | 7.43 | 87.3 | 0 / 0 |

## Earlier commits

These runs, on another hire of 64 machines, came before the lanes were mended. For the `best` runs we hired 84 and chose 64, which did not help, since the stolen time moved to other machines.

| run | commit | msg/s | last node: p50 / p99 / max ms | 99% of nodes: p50 / p99 ms | p50 of the last second | cores a node | MiB | wire ratio | busiest host: cores | sent MB/s | wrong / missing |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| [early-1000](../bench/fleet/reports/early-1000.json) | 3b13ae0 | 1,008 | 81.8 / 130 / 152 | 72.5 / 116 | 88.2 | 0.129 | 31.9 | 1.61 | 6.47 | 117 | 0 / 0 |
| [early-1500](../bench/fleet/reports/early-1500.json) | 3b13ae0 | 1,527 | 106 / 626 / 894 | 90.6 / 364 | 123 | 0.147 | 32.4 | 1.59 | 6.43 | 172 | 0 / 0 |
| [early-1500-floor](../bench/fleet/reports/early-1500-floor.json) | 3b13ae0 | 1,527 | 3,213 / 6,442 / 6,507 | 56.7 / 1,079 | 2,117 | 0.0698 | 14.3 | 1 | 6.15 | 103 | 0 / 0 |
| [early-3000](../bench/fleet/reports/early-3000.json) | 3b13ae0 | 3,020 | 8,681 / 18,124 / 18,305 | 6,637 / 18,124 | 5,550 | 0.23 | 42.3 | 1.33 | 7.13 | 209 | 0 / 0 |
| [early-3000-floor](../bench/fleet/reports/early-3000-floor.json) | 3b13ae0 | 3,021 | 23,945 / 31,324 / 31,637 | 11,243 / 28,357 | 31,014 | 0.105 | 83.6 | 1 | 6.5 | 194 | 0 / 0 |
| [early-3000-wide](../bench/fleet/reports/early-3000-wide.json) | 3b13ae0 | 2,991 | 11,022 / 24,670 / 24,670 | 9,400 / 23,241 | 11,022 | 0.261 | 63.7 | 1.6 | 7.36 | 310 | 0 / 0 |
| [early-best-2000](../bench/fleet/reports/early-best-2000.json) | 3b13ae0 | 2,006 | 1,355 / 8,098 / 8,343 | 665 / 7,705 | 1,100 | 0.18 | 36.9 | 1.31 | 6.9 | 200 | 0 / 0 |
| [early-best-2000-floor](../bench/fleet/reports/early-best-2000-floor.json) | 3b13ae0 | 2,021 | 21,250 / 24,184 / 24,184 | 13,052 / 21,250 | 21,894 | 0.0642 | 62.4 | 1 | 6.29 | 137 | 0 / 0 |
| [early-best-2000-sixth](../bench/fleet/reports/early-best-2000-sixth.json) | 3b13ae0 | 2,008 | 6,976 / 11,934 / 12,054 | 4,202 / 9,124 | 6,771 | 0.193 | 39.8 | 1.35 | 6.74 | 220 | 0 / 0 |
| [early-best-3000](../bench/fleet/reports/early-best-3000.json) | 3b13ae0 | 3,013 | 9,307 / 17,417 / 17,417 | 6,907 / 17,244 | 7,938 | 0.234 | 41.4 | 1.38 | 6.95 | 241 | 0 / 0 |

The figures of the first version, with the error of the simulator's projections, are in `git show bca68e1:bench/SCALE.md`.
