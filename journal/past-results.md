# Past results

These are the benchmarks of earlier commits, as they were written down at the time. "Now" means the commit that its section names. [The results](../bench/RESULTS.md) have today's.

Times are in ms, from when a message was due until it is on the last healthy node's disk. The floor
writes the same logs with no network. A figure is the median of three alternating runs, with the worst
in brackets; ∞ is a run that left messages undelivered. Every log was checked, and none was wrong.
The runs of `bench/run` are in [results-xeon.jsonl](../bench/results-xeon.jsonl) or [results.jsonl](../bench/results.jsonl), and
`bench/plot FILE` prints them as tables. Those two scripts, and nine scenarios that no later figure used, were last in de73b5b. There were two kinds of machine, and they tell different stories.

## Runs of da83f2fd that were repeated

These ran on the VM whose host starved the third run of 0.3.0 and the second of da83f2fd, and held up the first of da83f2fd a little. They were repeated on quiet VMs for [the results](../bench/RESULTS.md).
MPI's p99 was poor in all three runs here, so the ratio to it would have met its target by chance.

| | 0.3.0 | da83f2fd |
|---|--:|--:|
| `disk`: p99 | 10.1, 11.5, 124 | 10.6, 267, 10.4 |
| `mpi`: p99, each time after `disk` | | 16.0, 31,012, 25.7 |
| `random`: p99 | 17.5, 21.8, 7,011 | 20.5, 660, 21.9 |
| `others`: p99 | 76, 74, 844 | 452, 1,962, 529 |
| `calm`: p99 | 22, 39, 1,267 | 204, 1,746, 26 |
| 64 MiB to 27 nodes | 624, 660, 958 | 599, 2,011, 676 |
| ... the p99 of orders meanwhile | 24.8, 22.8, 97 | 26.2, 144, 33.6 |

Two guesses at the loss in `others` were wrong. On a quiet VM its p99 was 469, 411 and 484. It was 539, 370 and 475 without the bulk path, and 479, 262 and 410 with windows that ignore the neighbour's interval.

On the quiet VM, `others` had a p99 of 313, 373 and 430 beside 149, 80 and 83 for 0.3.0. A pipelined order of 100 B took 82, 85 and 81 µs in C++. These are the runs of be545cd4, which has [the fix for the storm](storms.md#the-others-shared-the-storms-lag):

| | 0.3.0 | be545cd4 |
|---|--:|--:|
| `others`: p99 | 75, 134, 83 | 87, 74, 80 |
| `calm`: p99 | 27, 41, 26 | 26, 42, 185 |
| `overload`: MB/s | 10.1, 10.6, 10.6 | 9.8, 10.9, 10.6 |
| `capacity`: MB/s | 163, 167, 156 | 158, 203, 189 |
| `real`: p99 | 14.7, 12.0, 12.1 | 11.4, 11.3, 10.2 |

`calm` has had a p99 of 178 to 204 in four of the eight runs from da83f2fd on that the host did not starve, and 0.3.0 in none of eight. Its seeds were 7201, 7503, 7601 and 7602. Nobody has looked for the cause.

## At 691b443 and 2d84166

These predate settled acknowledgements, so where they time an order's acknowledgement, it is the early answer. The earlier release is 0cfc4eb, and the first version is d90e902.
Unless a row says otherwise, the logs are on tmpfs, and there are two faults. `bench/applied` was last in da83f2fd, and so was `bench/storms`, whose cases are now rows of `bench/data-path`.

### Beside MPI and Redis

`bench/data-path ROW`: 27 nodes at 1,000 messages and 10 MB a second, with all logs on one disk. Neither peer survives a liar. [Their page](../bench/peers/README.md) says where the comparison flatters each side.

| | row | faults | p50 | p99 | cores a node |
|---|---|---|--:|--:|--:|
| toruscast, 691b443 | `disk` | two | 6.7 (6.7) | 10.0 (10.6) | 0.28 (0.29) |
| ... without faults | `disk-calm` | none | 6.4 (6.7) | 10.4 (10.5) | 0.29 (0.30) |
| an earlier release, 0cfc4eb | `disk` | two | 9.6 (10.6) | 13.5 (15.1) | 0.31 (0.32) |
| the first version, d90e902 | `disk` | two | 7.0 (7.8) | 28.9 (30.9) | 0.56 (0.57) |
| MPI_Bcast | `mpi` | none | 2.8 (3.0) | 7.0 (7.1) | 1.00 (1.00) |
| a tree of Redis replicas | `redis` | none | 12.0 (12.2) | 29.3 (36.8) | 0.15 (0.15) |
| the floor: the same logs, with no network | `floor` | none | 1.6 (2.0) | 3.1 (3.5) | 0.05 (0.05) |

**The target, a p99 under MPI's on a quarter of its CPU, is missed:** it is 1.4 times MPI's, on 0.28 of its CPU. Redis takes half of toruscast's CPU, and its best run had a p99 of 17.1.

### The data path

`bench/data-path ROW`. A plain relay is no controller's neighbour. Ratios are of the medians.

| | 0cfc4eb | 691b443 | ratio | target |
|---|--:|--:|--:|--:|
| `real`, the peak of real orders on 48 nodes: p99 | 13.0 (16.8) | 9.2 (9.5) | **0.71** | 0.5 |
| ... p50 | 9.4 (9.7) | 5.8 (5.9) | 0.62 | |
| ... cores a node | 0.39 (0.41) | 0.33 (0.34) | 0.85 | |
| `random`, the same with random bytes: p99 | 16.6 (22.7) | 12.5 (13.8) | **0.75** | 0.5 |
| ... p50 | 11.2 (12.1) | 7.1 (7.8) | 0.63 | |
| ... bytes on the links for each byte delivered | 1.51 (1.51) | 1.35 (1.35) | 0.89 | |
| `relay-3000`: a plain relay's cores at the peak | 0.282 (0.293) | 0.255 (0.257) | **0.90** | 0.55 |
| `relay-1000`: at 1,000 messages a second | 0.214 (0.217) | 0.156 (0.157) | **0.73** | 0.5 |
| ... p50 | 6.7 (7.1) | 4.7 (4.7) | 0.70 | |
| `relay-100`: its cores at 100 a second, where the ranges overlap | 0.064 (0.071) | 0.061 (0.064) | **0.96** | 0.5 |

The targets for the wait and for the CPU [pull against each other](phased-turns.md), since shorter turns cost more.
On tmpfs the first version answers sooner, on three times the CPU. In the rounds of 2d84166, its `relay-1000` had a p50 of 2.4 (2.5) on 0.510 (0.514) core.

### Storms and a deep torus

`bench/data-path ROW`, at 2d84166.

| | 0cfc4eb | 2d84166 | ratio | target |
|---|--:|--:|--:|--:|
| `capacity`: one controller's MB/s, of 236 offered | 171 (132) | 161 (146) | **0.94** | 1.5 |
| ... cores a node | 0.90 (0.91) | 0.66 (0.68) | 0.73 | |
| `others`: their p99 in one controller's storm, on full links | 177 (178) | 84.9 (87.8) | 0.48 | |
| ... `calm`: without the storm | 98.8 (122) | 37.4 (39.0) | 0.38 | |
| ... the storm over calm, run by run | 1.8 (1.8) | **2.3 (2.7)** | | 2 |
| `overload`: goodput in MB/s, with 127% of the links' 12.5 offered | 10.4 (10.3) | 10.8 (9.7) | 1.04 | 1 |
| ... cores a node | 0.19 (0.19) | 0.22 (0.23) | 1.16 | |
| `deep`, 16x3x3 at 300 small messages a second: p99 | 22.7 (23.1) | 23.9 (25.1) | 1.05 | |
| ... p50 | 13.7 (13.8) | 11.8 (11.9) | 0.86 | |
| ... a plain relay's cores | 0.137 (0.138) | 0.100 (0.107) | 0.73 | |

For `capacity`, `overload` and the waits of `deep`, the ranges of the two commits overlap, so neither a gain nor a loss is shown. The limit of `capacity` seems to be [the controller's window](storms.md#a-storm-beside-faults-is-pulled-whole).

### The features

At 2d84166, on 48 nodes with no faults and no other traffic, unless a row says otherwise. A publish is timed until its acknowledgement.

| command | what | measured | target |
|---|---|--:|--:|
| `bench/quorum --load 3000` | an idle relay beside 40 controllers, in cores | 0.0022 (0.0022) | 0.004 |
| | a lone order: p50; p99 | 2.6 (2.7); 4.3 (4.5) | |
| | a lone state publish | 7.7 (8.0); 10.6 (10.9) | 25 |
| | state publishes, one after the other | 19.4 (19.6); 22.4 (22.4) | |
| | an order, while 20 others offer 3,000 a second in all | 7.5 (8.1); 23.0 (23.3) | |
| | a state publish, under that load | 16.0 (16.6); 27.0 (28.7) | 100 |
| | pipelined orders a second | 85,033 (82,442) | |
| | pipelined state messages a second | **46,968 (42,472)** | [0cfc4eb's 54,432](past-results.md#what-the-quorum-costs), from another VM |
| `bench/applied --runs 20` | `publish --wait applied`, the whole command: p50; the slowest | 21.2 (21.3); 86 (92) | |
| | ... from the end of the last node's program | 3.1 (3.2); **67 (72)** | 50 |
| | the whole from Python | 12.9 (13.3); 27 (28) | |
| `bench/config-push --duration-s 11` | a push every second, at the peak with two faults, in s: p50; the slowest | 0.21 (0.24); 0.25 (0.27) | 5 |
| | ... the messages' wait meanwhile: p99; the longest | 79 (94); 118 (130) | |
| `bench/take-over --repeats 1` | a takeover of 10 MB in 2,500 keys, in s | 0.26 (0.31) | 3 |
| `bench/large-values --only value --rounds 1` | a value of 64 MiB to all of 27 nodes | 616 (627) | |
| | ... its controller's orders, p99: calm; meanwhile | 7.2 (8.0); 23.9 (32.8) | |
| | ... the largest daemon, in MiB | 26 (27) | 64 |

### How they were taken

All nodes of a run share one 32-vCPU AMD EPYC VM, and talk over loopback. The commits took turns for three rounds. Each round had a new seed, but for the main job, which kept its default. A row of `bench/data-path` has 3 to 8 s of load.
The nodes have the daemon's defaults, but for [the layout of their logs](../docs/development/lab.md#what-a-run-does). The lab of 0cfc4eb also turns retention off. Every scenario's logs were checked, and no delivery was wrong or missing.

The VM's host had other tenants. This is how long it kept the 32 vCPUs waiting in all, in each round of the older sections:

| the runs of | waited, s | they took, s |
|---|--:|--:|
| 691b443 | 56, 4, 14 | 272, 267, 271 |
| ... the older commits, in turn with it | 3, 1, 1 | 86, 83, 85 |
| 2d84166, on another VM | 65, 10, 15 | 379, 214, 216 |
| ... the older commits, in turn with it | 2, 19, 7 | 101, 103, 105 |

## The main job, at a6d817a1

`bench/main-job`: 48 nodes and 40 controllers carry 3,000 real orders and 31 MB a second, for 120 s. Each log has a tmpfs of 1 GiB. In every run all 360,282 messages were taken, and delivered by every healthy node.

| | p50 | p99 | the longest | cores a node | the largest daemon, MiB | history kept, s | vCPUs kept waiting, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| release 0.2.0, bf29a673 | 6.0 (6.0) | 9.5 (9.8) | 24.5 (27.3) | 0.37 (0.38) | 50 (51) | 58 (58) | 2.9 (3.4) |
| a6d817a1 | 7.8 (8.4) | 13.8 (14.4) | 40.0 (46.0) | 0.44 (0.45) | 51 (52) | 60 (60) | 5.5 (21) |

The last column is how long the VM's host kept the 32 vCPUs waiting in all, in a run of 157 to 163 s.
a6d817a1 takes 20% more CPU than 0.2.0, and its p99 is 45% longer. Each of its runs had longer waits and took more CPU than every run of 0.2.0. Its quietest run, with 2.9 s in the last column, had a p99 of 11.6.

## The main job, at f5d27617

`bench/main-job`, in turn with release 0.2.0. In every run all 360,282 messages were taken, and delivered by every healthy node.

| | p50 | p99 | the longest | cores a node | the largest daemon, MiB | history kept, s | vCPUs kept waiting, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| release 0.2.0, bf29a673 | 6.4 (17.4) | 14.5 (62.6) | 88.9 (137) | 0.35 (0.36) | 50 (51) | 60 (58) | 60 (892) |
| f5d27617 | 7.5 (8.0) | 15.1 (24.7) | 39.7 (72.5) | 0.41 (0.41) | 49 (50) | 60 (60) | 17 (131) |

The last column is how long the VM's host kept the 32 vCPUs waiting in all, in a run of 158 to 172 s. Each commit's p99 rose with it, and 0.2.0 had the noisier runs, so the tails show no gain.
The quietest run of 0.2.0 had a p99 of 9.5, and that of f5d27617 had 12.1. f5d27617 takes 15% more CPU.

## The main job, at 691b443

`bench/main-job`, from [that commit's rounds](#how-they-were-taken). In every run all of about 360,000 messages were taken, and delivered by every healthy node.

| p50 | p99 | the longest | cores a node | the largest daemon, MiB | history kept, s |
|--:|--:|--:|--:|--:|--:|
| 6.1 (6.7) | 10.2 (12.4) | 21.8 (29.5) | 0.37 (0.39) | 48 (53) | 60 (58) |

## Beside MPI and Redis, at 2d84166

The disk rows of `bench/data-path`, from [the same rounds](#how-they-were-taken) as that commit's storms. Beside those of 691b443, they show how much the peers vary from one VM to the next.

| | row | faults | p50 | p99 | cores a node |
|---|---|---|--:|--:|--:|
| toruscast, 2d84166 | `disk` | two | 6.5 (6.9) | 9.7 (11.4) | 0.28 (0.30) |
| ... without faults | `disk-calm` | none | 6.4 (6.7) | 10.2 (14.7) | 0.29 (0.29) |
| the release, 0cfc4eb | `disk` | two | 9.3 (9.5) | 13.5 (14.0) | 0.31 (0.31) |
| the first version, d90e902 | `disk` | two | 8.8 (10.3) | 35.7 (46.2) | 0.57 (0.57) |
| MPI_Bcast | `mpi` | none | 3.5 (3.6) | 8.2 (8.6) | 1.00 (1.00) |
| a tree of Redis replicas | `redis` | none | 10.8 (12.3) | 19.8 (25.8) | 0.16 (0.17) |
| the floor: the same logs, with no network | `floor` | none | 1.6 (1.6) | 3.3 (3.5) | 0.05 (0.05) |

The main job ran once, in the most crowded round. It delivered all 359,329 messages, with a p50 of 6.6 and a p99 of 15.4, on 0.37 core a node.

## The data path

217394a against the release, 0cfc4eb, in three alternating runs on one 32-vCPU AMD EPYC VM without AVX-512, on loopback. Each run had a new seed. Unless a row says otherwise, a liar and a paused node
lie beside a controller, and the logs are on tmpfs. The rows are those of [`bench/data-path`](../bench/README.md#the-data-path), and each has 3 to 8 s of load. No delivery was wrong or missing.

The nodes have the daemon's defaults, but for [the layout of their logs](../docs/development/lab.md#what-a-run-does), and keep no state topics. The lab of 0cfc4eb also turns retention off, where 217394a has the default.

**At the peak the median wait is two fifths to a half less, and p99 a fifth to a third less, on an eighth less of a relay's CPU. Only the targets for memory and overload are met.** A figure in bold misses its target. Ratios are of the medians.

| | 0cfc4eb | 217394a | ratio | target |
|---|--:|--:|--:|--:|
| `real`, the peak of real orders on 48 nodes: p99 | 21.1 (1,175) | 14.2 (227) | **0.67** | 0.5 |
| ... p50 | 13.3 (368) | 6.8 (147) | 0.51 | |
| ... cores of the mean node | 0.36 (0.38) | 0.35 (0.35) | 0.97 | |
| `random`, the same with random bytes: p99 | 28.8 (6,195) | 23.7 (2,395) | **0.82** | 0.5 |
| ... p50 | 18.4 (683) | 11.3 (343) | 0.62 | |
| ... bytes on the links for each byte delivered | 1.50 (1.50) | 1.35 (1.39) | 0.90 | |
| `relay-3000`: a plain relay's cores at the peak | 0.297 (0.302) | 0.262 (0.271) | **0.88** | 0.55 |
| `relay-1000`: at 1,000 messages a second | 0.215 (0.222) | 0.166 (0.168) | **0.77** | 0.5 |
| `relay-100`: at 100 | 0.067 (0.070) | 0.061 (0.065) | **0.91** | 0.5 |
| `disk`, 27 nodes at 1,000 a second on one disk: p99 | 14.1 (16.7) | 10.7 (10.8) | 0.75 | under MPI's |
| ... `disk-calm`, without faults | 12.3 (14.2) | 10.4 (10.8) | 0.85 | under MPI's |
| ... `mpi`: MPI_Bcast, without faults. See below | | 21.1 (136) | | |
| ... cores of the mean node in `disk`. MPI takes 0.98 | 0.31 (0.32) | **0.28 (0.29)** | 0.90 | 0.25 core |
| `deep`, 16x3x3 at 300 small messages a second: p99 | 26.1 (250) | 23.1 (25.7) | 0.89 | |
| ... p50 | 17.4 (97.7) | 12.1 (13.3) | 0.70 | |
| ... a plain relay's cores | 0.117 (0.118) | 0.096 (0.099) | 0.82 | |
| `capacity`: one controller's MB/s, of 236 offered | 156 (33) | 178 (168) | **1.14** | 1.5 |
| `others`: their p99 in one controller's storm, on full links | 252 (3,948) | 93.2 (94.5) | 0.37 | |
| ... `calm`: without the storm | 111 (4,283) | 42.1 (46.4) | 0.38 | |
| ... the storm over calm, run by run | 1.8 (5.8) | **2.2 (3.4)** | | 2 |
| ... cores of the mean node in the storm | 0.17 (0.42) | 0.21 (0.21) | 1.24 | |
| ... and when calm | 0.18 (0.35) | 0.25 (0.25) | 1.39 | |
| `overload`: goodput in MB/s, with 127% of 12.5 offered | 10.6 (3.0) | 10.9 (10.5) | 1.03 | no worse |
| ... cores of the mean node | 0.19 (0.36) | 0.21 (0.21) | 1.11 | |
| the largest resident size in any row, in MiB | 37 (38) | 38 (42) | | 64 MiB |

**The host was never quiet.** It kept our vCPUs waiting for 1,386, 94 and 82 s in the runs of 0cfc4eb, and for 559, 60 and 76 s in those of 217394a. Each run took 135 to 178 s.
The waits of hundreds or thousands in brackets are from that first round, which was harder on 0cfc4eb. So most medians of waits are the worse of the other two runs.

- **The lead over MPI is not shown.** MPI spins on 27 cores, and such a host hurts it most. On a quieter one its p99 was 8.1 (8.4). Its p50 here was 5.7, and that of `disk-calm` 6.4.
- **The storm's ratio is flattered** by two slow calm runs. Against the 28 to 31 ms of a quiet host, it is about 3.

What holds the misses:

- **A relay's CPU** is [165 µs for each turn, and 0.12 core for the peak's entries](phased-turns.md). Its target would need turns of about 4 ms, and that of the wait needs turns of under 1.
- **At 100 messages a second** each copy still wakes a node by itself.
- **In `capacity`** the nodes kept about 19 of the 32 vCPUs busy. The limit seems to be [the controller's window over such slow hops](storms.md#a-storm-beside-faults-is-pulled-whole).
- **On capped links** 0cfc4eb took less CPU because it rested longer, and its waits were over twice as long.

The next four sections have figures of a later commit. Those after them are of earlier ones, and where they measure the same thing, the table above replaces them.

## The main job on the defaults

`bench/main-job` runs `real-orders.toml` for 120 s: 48 nodes, 40 controllers, 3,000 messages and 30.8 MB a second, beside a liar and a paused node. The nodes have the daemon's defaults, and each log has a tmpfs of 1 GiB.
Each run is on one 32-vCPU AMD EPYC VM, and none is in the result files. The rows did not alternate. **In all twelve runs every one of about 360,000 messages was taken, and delivered by every healthy node.**

| | p50 | p99 | max | cores a node | history kept | the vCPUs waited for the host |
|---|--:|--:|--:|--:|--:|--:|
| 9c5e5d5, three runs with new seeds | 5.9 (6.2) | 9.7 (10.7) | 32 (33) | 0.355 (0.368) | 58 s | at most 65 s |
| 8e5cbf4, three runs with new seeds | 6.2 (6.4) | 9.8 (10.9) | 24 (29) | 0.405 (0.412) | 58 s | at most 11 s |
| 2618cc6, three runs | 9.8 (9.9) | 14.7 (15.2) | 30 (30) | 0.408 (0.411) | 58 s | 7 to 25 s |
| 906cf4c, one run | 12.4 | 23.0 | 42 | 0.387 | 60 s | 206 s |
| ... another | 14.8 | 123 | 455 | 0.372 | 64 s | 399 s |
| ... another | 101 | 9,111 | 9,642 | 0.313 | 69 s | 1,505 s |

906cf4c met a crowded host, so its times say little about it. In its worst run the cluster was overloaded for a while, and lost nothing. A run of 30 s on that host, with 8 GiB of retention and a backlog that is abandoned, took 83% of the messages while its vCPUs waited for 670 s. At 2618cc6 one such run, whose vCPUs waited for 16 s, took all 90,464.

0cfc4eb, with 960 MiB of retention, took 33,468 (33,331) of 60,434 messages in 20 s, and had fallen to under a third of the load by then.

`--scenario bench/stragglers.toml --duration-s 40 --disk-mib 512` has a liar that claims to crawl and a disk that takes 2 s a write. At 1272166 all 120,211 messages were taken and delivered in three runs of three, with a p99 of 12.9 (13.5), and the logs kept 21 s.

## A change of the manifest

`bench/config-push --duration-s 15` at 9c5e5d5, three times in turn with `--every-s 0`, with new seeds, on one 32-vCPU AMD EPYC VM with logs on tmpfs.
It plays `peak.toml`: 48 nodes and 3,000 messages a second, beside a liar and a paused node. Each change gives all 40 controllers another topic. No delivery was wrong or missing.

| | no change | a change every second | target |
|---|--:|--:|--:|
| `toruscast config push`, in s: the median of a run's 11 | | 0.24 (0.25) | |
| ... the slowest | | 0.27 (0.27) | 5 |
| delivery: p50 | 7.5 (8.9) | 12.2 (16.2) | |
| ... p99 | 15.2 (19.0) | 88.7 (109) | |
| ... max | 28.8 (39.3) | 145 (163) | no pause |

No node stalled, but **a change holds some messages up for about a tenth of a second.** These runs do not show why.
They shared three rounds of about 270 s with the main job and the next two sections. The host kept our vCPUs waiting for 23, 65 and 13 s in those.

## A takeover

Three runs each of `bench/take-over --repeats 1` with `--publishes` and with `--keys 1`, at 9c5e5d5 on the same VM, with 48 nodes, logs on tmpfs and no other traffic.
The owner is stopped first. Afterwards a third node gave exactly the random values that were published.

| | publishing them, s | `toruscast take-over`, s | target |
|---|--:|--:|--:|
| 10 MB in 2,500 keys | 0.30 (0.32) | 0.25 (0.25) | 3 |
| 10 MB in one key | 0.17 (0.18) | 0.30 (0.30) | 3 |

A standby did not slow the owner. A lone publish took 6.8 ms (6.8) with one, and 7.0 (7.1) without. Pipelined, the owner took 50,062 (47,565) messages a second with one and 50,577 (47,078) without, over nine batches each.
`--keys 100000` was not timed.

## What the quorum costs

`bench/quorum --only idle,lone,pipelined`, with 48 nodes, 40 controllers and logs on tmpfs. Times are until the acknowledgement. 303ebc1, which has no manifest, and 9c5e5d5 took turns three times on the same VM.
0cfc4eb has no quorum, and ran earlier on another VM of that kind. The commits differ in more than that. None of the runs is in the result files. **A figure in bold misses its target.**

| | 0cfc4eb | 303ebc1 | 9c5e5d5 | target |
|---|--:|--:|--:|--:|
| an idle relay, in cores | 0.0016 (0.0017) | 0.0022 (0.0024) | 0.0022 (0.0022) | 0.004 |
| a lone order: median; p99 | 3.7 (3.7); 4.8 (4.9) | 2.8 (2.8); 3.9 (3.9) | 2.5 (2.6); 3.4 (3.6) | |
| a lone state publish: median; p99 | 3.6 (3.7); 4.8 (4.9) | 8.2 (8.8); 10.8 (11.4) | 7.7 (7.7); 9.9 (10.3) | 25 |
| state publishes one after the other: median; p99 | 4.1 (4.2); 5.5 (5.6) | 19.0 (19.1); 22.3 (23.3) | 19.4 (19.4); 22.3 (22.7) | |
| pipelined orders a second | 77,356 (75,425) | 91,936 (73,959) | 106,117 (96,342) | no lower than at 0cfc4eb |
| pipelined state messages a second | 54,432 (53,158) | **46,174 (39,307)** | **48,857 (48,713)** | no lower than at 0cfc4eb |

A pipelined run is 20,000 messages, and lasts only 0.2 to 0.5 s. For pipelined state the ranges of the last two commits overlap.

## Beside slow nodes

The others' p99, in three alternating runs on that kind of VM, with logs on tmpfs. The target is twice calm.

| | 0cfc4eb | 1272166 |
|---|--:|--:|
| `few-slow`: calm | 19.4 (19.8) | 20.5 (23.1) |
| ... 1% of the nodes are slow | 18.9 (19.7) | 21.9 (23.9) |
| `rack`: calm | 24.6 (101) | 27.6 (28.9) |
| ... a plane is paused | 108 (414) | 65.7 (108) |
| ... a block is killed | 68.5 (74.3) | 65.9 (66.2) |
| ... a block is slow | 179 (676) | **66.3 (66.4)** |
| ... after that | 37.0 (281) | 49.5 (54.0) |
| ... cores a node; a plain relay | 0.049 | 0.053; 0.051 |

**A slow block still misses the target, at 2.4 times calm.** What is left is [the wait before the spare trees open](long-links.md#what-is-left).

## With flow control

These are of ab4708b, alternating with a9480c5 on 32-vCPU AMD EPYC VMs with Linux 6.18 and BBR, with logs on tmpfs. Each table is from a VM of its own.
No run failed, and no delivery was missing. **A figure in bold misses its target.** Past its capacity the cluster no longer collapses,
but `storm`, `rack` and the nodes beside a slow block are slower than they were.

The first table is `bench/overload/run 127 400 72 storm quiet block liars --late-ms 30`, whose rows [the README](../bench/README.md#overload) explains. Its runs are in
[overload/results.jsonl](../bench/overload/results.jsonl). The host kept our vCPUs waiting for 3 to 8 s in each round of about 140 s. The worst of a ratio is the worst run over the median of its reference.

| | a9480c5 | ab4708b | target |
|---|--:|--:|--:|
| goodput, 127% offered | 57% (56%) | 85% (84%) | 80% |
| goodput, 400% offered | 52% (52%) | 86% (86%) | 80% |
| p99 from the acknowledgement, 127% | 5,090 (5,292) | 468 (478) | 1,000 |
| p99 from the acknowledgement, 400% | 5,457 (6,771) | 512 (547) | 1,000 |
| p99, 72% offered, six runs | 3,800 (4,549) | 267 (**513**) | under 500 in every run |
| the others' p99 in one controller's storm; calm | 2,391 (2,906); 75 (85) | 126 (334); 41 (42) | |
| ... over calm | 32x (39x) | **3.1x (8.2x)** | 3x |
| p99 of a quiet controller while seven storm | 2,161 (2,301) | 138 (146) | 150 |
| the others' p99 beside a slow block; calm | 38 (54); 39 (41) | 75 (87); 42 (45) | |
| ... over calm | 0.97x (1.4x) | **1.8x (2.1x)** | 1.5x |
| the block's slowest node, share of its cap | 14% (14%) | **76% (69%)** | 85% |
| goodput beside two liars 30 ms late; beside a dead node | 54% (51%); 56% (53%) | 85% (84%); 85% (84%) | |
| ... over the dead node's | 96% (91%) | 100% (100%) | 90% |

With 72% offered, five of the six runs were under 500 ms. The liars' other delays and the sweep were not run.

Each row of the second table is `toruscast-lab run bench/NAME.toml` with the options shown, and is not in the result files. The host kept our vCPUs waiting for 3 to 5 s in each round of 76 s,
but for 23 s in one round of ab4708b, from which most of its worst figures come.

| | a9480c5 | ab4708b | target |
|---|--:|--:|--:|
| `peak --from-s 2 --duration-s 8`: p99 | 16.2 (20.3) | 16.7 (22.8) | no worse |
| ... cores a node | 0.420 (0.427) | 0.456 (0.465), 1.09x | 1.1x |
| ... RSS in MiB; `wire_ratio` | 30.7 (31.8); 1.10 | 31.7 (32.2); 1.50 | |
| `real-orders --from-s 2 --duration-s 6`: p99 | 12.5 (13.6) | 12.8 (15.3) | no worse |
| ... cores a node | 0.336 (0.371) | **0.380 (0.387), 1.13x** | 1.1x |
| ... RSS in MiB; `wire_ratio` | 29.3 (29.4); 0.57 | 29.7 (29.8); 0.53 | |
| `storm`: p99 | 256 (335) | **769 (775)** | no worse |
| ... cores a node | 0.832 (0.841) | 0.881 (0.884) | |
| ... RSS in MiB; `wire_ratio` | 37.8 (38.1); 1.02 | 36.6 (37.1); 1.34 | |
| `rack`: p99 of the whole run | 43.7 (44.6) | **226 (261)** | no worse |
| ... calm | 20.8 (22.1) | **27.6 (33.1)** | no worse |
| ... a plane is paused | 61.4 (65.5) | **413 (422)** | no worse |
| ... after that | 22.6 (25.2) | **63.0 (71.1)** | no worse |
| ... a block is killed | 61.1 (65.1) | **73.7 (79.2)** | no worse |
| ... after that | 26.1 (32.5) | 27.2 (33.8) | no worse |
| ... a block is slow | 59.2 (65.1) | **461 (473)** | no worse |
| ... after that | 20.0 (22.0) | **122 (144)** | no worse |
| ... cores a node | 0.044 (0.044) | 0.052 (0.054) | |
| ... RSS in MiB; `wire_ratio` | 27.4 (29.4); 1.77 | 27.3 (28.5); 1.67 | |

Back-pressure caused most of that wait in `rack`, and 391d3ee mends part of it. In three more alternating runs, a paused plane had a p99 of 69 ms (108), against 65 (76) at a9480c5, and a killed block 76 (81) against 62 (65).
**A slow block still had 393 ms (685), against 64 (71).** With 127% offered, that commit had a goodput of 86% (85%), and a p99 of 494 ms (509) from the acknowledgement.

The ranges of the two commits overlap for the p99 of `peak` and of `real-orders`, for the cores of `real-orders`, and for the phase after the kill.
In the other bold rows every run of ab4708b was slower than every run of a9480c5.

The third table repeats the first rows in other conditions. **Each figure is a single run of ab4708b, with no run of a9480c5 beside it.** The runs are in the same file as those of the first table.

| option | goodput at 127%; 400% | p99 from the acknowledgement at 127%; 400% | p99 at 72% | the others in a storm; calm | over calm |
|---|--:|--:|--:|--:|--:|
| target | 80% | 1,000 | 500 | | 3x |
| `--shape 6x3x3` | 81%; 83% | 567; 736 | 403 | 121; 41 | 2.97x |
| `--scale 0.1` | **78%; 79%** | **1,321; 1,926** | **1,016** | 1,481; 463 | **3.2x** |
| `--scale 4` | **68%; 76%** | 569; 351 | **4,064** | 311; 84 | **3.7x** |
| `--each-link` | 83%; 84% | 520; 902 | **1,454** | 134; 88 | 1.5x |
| `--cpus 0-3` | 82%; 90% | **1,126; 1,270** | **1,102** | 612; 331 | 1.8x |
| `--cpus 0-3 --scale 0.9` | 94%; 95% | **1,233; 1,168** | **845** | 554; 100 | **5.5x** |

With `--scale 4` the nodes used up to 27 of the 32 cores, and the host kept our vCPUs waiting for 38 s, against at most 6 s in the other rows. So the cap may not have been the limit there.
With `--cpus` there is no cap, and percentages are of 12.5 MB/s times the scale. We chose 0.9 because the four cores had carried that much with 400% offered.
With 72% offered, the publishers abandoned 22% of their messages with `--scale 4`, and 1.8% with `--each-link`.
With `--each-link` the goodput of the whole storm run was 35% of the cap, against 72% with the cap on the nodes.

## With back-pressure and work budgets

These are of 12e0b7d, alternating with a9480c5 on a 32-vCPU AMD EPYC (family 25) VM, with logs on tmpfs. The host kept our vCPUs waiting for 3 to 19 s
in each round. They are not in the result files. [The benchmarks' README](../bench/README.md) has the commands.

| | a9480c5 | 12e0b7d |
|---|--:|--:|
| `peak --from-s 2 --duration-s 8`: p99; cores | 23.3 (25.5); 0.43 | 17.0 (21.5); 0.43 |
| `real-orders`, the same | 12.8 (13.6); 0.35 | 12.5 (13.8); 0.35 |
| `storm`: p99 | 368 (553) | 387 (418) |
| capped nodes, 72% offered: p99 | 4,446 (4,786) | 121 (158) |
| capped nodes, 127% offered: goodput, as a share of the cap | 56% (54%) | 55% (50%) |
| ... p99 from the acknowledgement | 4,983 (5,175) | 1,518 (2,011) |
| `bench/clients lag`: a subscriber behind its node in a storm, p99; the longest | | 30 (31); 53 (57) |
| `bench/clients order`: a small order behind 100 publishers of tables, p99 | | 16.8 (17.0) |

The ranges of the two commits overlap in the first three rows, so they show no change.

## Floods of each kind of frame

The others' p99 while a liar floods, over that of a calm run, should be at most 1.5. **At e2d550d the median of each of the 41 forms meets that aim, but 5 of the 123 runs miss it:**
one each of `copy`, `ping`, `lead`, `release` and `seal-macs`.
These are the scenarios of `bench/frame-floods` at their full rate, on a 32-vCPU AMD EPYC (family 25) VM with logs on tmpfs. Each of the three rounds had two calm runs,
and the reference is the median of those six, which is 11.5 ms (14.1). The host kept our vCPUs waiting for 10 to 26 s in each round, and the worst runs of `copy` and `seal-macs` are from
the two stretches of three minutes in which it did so longest. The run of 5ef34bb is from another VM of the same kind, where calm was also 11.5 ms (17.6).
[The journal](long-steps-under-floods.md#every-form-on-a-quiet-machine) says what changed between the two, and what is left.

| form | 5ef34bb, one run | e2d550d | form | 5ef34bb, one run | e2d550d |
|---|--:|--:|---|--:|--:|
| `copy` | 1.22 | 1.44 (1.84) | `pong` | 1.21 | 1.16 (1.25) |
| `ping` | 1.21 | 1.44 (1.78) | `history` | 1.10 | 1.15 (1.23) |
| `release` | 1.09 | 1.42 (1.59) | `promise` | 1.18 | 1.12 (1.20) |
| `lead` | 1.61 | 1.40 (1.77) | `seal-macs` | 1.12 | 1.10 (1.61) |
| `detour` | 1.19 | 1.25 (1.28) | `fetched` | 1.19 | 1.09 (1.15) |
| `range-advert` | 1.25 | 1.25 (1.41) | `stamps` | 1.61 | 1.09 (1.11) |
| `accepted` | 1.28 | 1.21 (1.22) | `accept` | 1.07 | 1.09 (1.12) |
| `noted` | 1.55 | 1.20 (1.38) | `rows-wanted` | 1.21 | 1.07 (1.09) |
| `rows-sent` | 1.44 | 1.20 (1.26) | `value-wanted` | 1.21 | 1.07 (1.11) |
| `backfill-reply` | 1.13 | 1.19 (1.22) | `state-keys` | 1.08 | 1.06 (1.12) |
| `fetch` | 1.13 | 1.19 (1.25) | `backfill-request` | 1.05 | 1.04 (1.10) |
| `locked` | 1.21 | 1.18 (1.24) | `bid` | 1.02 | 1.04 (1.06) |
| `disowned` | 1.32 | 1.18 (1.29) | `ids-wanted` | 1.01 | 1.03 (1.06) |
| `value-sent` | 1.51 | 1.18 (1.29) | `query` | 1.04 | 1.03 (1.05) |
| `roll-answer` | 1.22 | 1.18 (1.21) | `prepare` | 1.03 | 1.03 (1.06) |
| `certificate` | 1.09 | 1.17 (1.30) | `roll-call` | 1.02 | 1.02 (1.05) |
| `window` | 1.24 | 1.17 (1.18) | `publish-ids` | 0.99 | 1.01 (1.02) |
| `progress` | 1.15 | 1.17 (1.19) | `compressed` | 0.98 | 1.01 (1.01) |
| `large-copy` | 1.45 | 1.17 (1.43) | `empty-messages` | 0.99 | 0.99 (1.02) |
| `ids-sent` | 1.10 | 1.16 (1.17) | `reconnect` | 1.00 | 0.99 (1.07) |
| `retract` | 1.30 | 1.16 (1.16) | | | |

## A subscriber on a disk

This is `bench/clients lag` at 5ef34bb, on six 8-vCPU AMD EPYC VMs. Each ran it on its disk, on tmpfs, and on its disk again. The disk was a virtual one with ext4, which
synced 4 KiB in 0.14 to 0.41 ms and wrote 1.1 to 2.0 GB/s, and all 27 logs shared it. No message was missed. The lag counts from a message's sync, so it leaves the sync itself out.

| logs on | runs | p99 of the lag | the longest lag | the storm, MB/s |
|---|--:|--:|--:|--:|
| the disk | 12 | 28 (50) | 47 (70) | 96 (67) |
| tmpfs | 6 | 32 (36) | 64 (93) | 76 (58) |

## After the new data path

These are of d3d84e2, alternating with 5244d55 on a 32-vCPU AMD EPYC (family 25) VM, with logs on tmpfs unless a row says otherwise.
They are not in the result files. Each row is `toruscast-lab run bench/NAME.toml` with the options shown. In two of the three rounds the
host kept our vCPUs waiting for 25 to 30 s in all, against 2 s in the other round and in those of 5244d55. Most of the worst figures come from them.

| | 5244d55: p50 | p99 | cores | now: p50 | p99 | cores | `wire_ratio` |
|---|--:|--:|--:|--:|--:|--:|--:|
| `peak --from-s 2 --duration-s 8` | 17.9 | 24.0 (24.1) | 0.44 | 10.2 | 14.4 (16.9) | 0.41 | 1.11, from 1.57 |
| `calm --from-s 2 --duration-s 6` | | | | 10.1 | 14.7 (16.4) | 0.39 | 1.10 |
| `spray --from-s 2 --duration-s 6` | | | | 10.8 | 16.4 (22.5) | 0.42 | 1.23 |
| `outage --from-s 11 --duration-s 15`: a node catches up, at 11,300 messages a second | | | | 10.7 | 17.6 (18.1) | 0.41 | 1.11 |
| `deep --from-s 2 --duration-s 5` | 381 | 1,784 (3,069) | 0.29 | 102 | 172 (1,598) | 0.28 | 1.23 |
| `storm` | 5,248 | 10,548 (10,959) | 0.34 | 153 | 305 (643) | 0.84 | 1.00 |
| `storm-others`: the other controllers. In `storm-others-calm` they have 7.1 | | | | | 31.8 (32.5) | | |
| `burst --duration-s 4`: the other controllers. `small` has 11.2 | | | | | 11.7 (11.8) | | |
| on disk: `peak --from-s 2 --duration-s 6 --rate-scale 0.3333`. The floor has 6.2 (6.6) | 16.3 | 23.1 (23.5) | 0.28 | 11.8 | 18.1 (36.6) | 0.27 | 1.66 |
| on disk: `small --duration-s 5 --rate-scale 0.3333 --mean-kb 18`. MPI_Bcast has 9.6 (10.3), on 1.0 core | | | | 9.6 | 13.7 (18.4) | 0.30 | 1.53 |
| quiet: `calm --rate-scale 0.007 --duration-s 5` | 3.8 | 7.1 (7.1) | 0.016 | 4.0 | 6.0 (6.6) | 0.015 | 2.07, from 1.69 |

On disk, the cores leave out about 15 µs for each commit, which asynchronous I/O spends on the kernel's own threads.

| what | aim | measured | verdict |
|---|---|---|---|
| p99 at peak, against 5244d55 | 0.45x | 0.60x | **MISSED** |
| cores at peak, against 5244d55 | 0.55x | 0.93x | **MISSED** |
| p99 at a third of the rate on disk, against the floor | 2.5x | 2.9x | **MISSED** |
| p99 of `deep`, against 5244d55 | 0.2x | 0.10x, but this VM is too small for it at both commits; 0.54x on the one below | **MISSED** |
| p99 in a storm | 50 ms, with no backlog | 305 ms; 36 ms on the VM below | **MISSED** here, and held there |
| the others' p99 in a storm, and in a burst, against calm | 2x | 4.5x, and 1.04x | **MISSED**, and held |
| p99 against MPI_Bcast's, and CPU | 1.5x, and 0.25x | 1.4x by the medians, but 1.3x to 1.9x round by round; and 0.30x | not shown, and **MISSED** |
| `wire_ratio` at peak | 1.2 | 1.11 | held |
| p99 with two faults, a spray, and a node catching up, against calm | 1.25x | 0.98x, 1.12x and 1.20x | held |
| memory, as [the sum of the bounds](../docs/design/memory.md) | 64 MiB | 50.8 to 63.9 | held, for a node beside at most one controller |
| catching up | 9,000 messages a second | 11,300 (11,100) | held |

The same two commits, in three alternating rounds on a faster VM, with 32 vCPUs of AMD EPYC (Zen 5):

| | 5244d55: p99 | cores | now: p99 | cores | `wire_ratio` |
|---|--:|--:|--:|--:|--:|
| `peak --from-s 2 --duration-s 8` | 19.1 (21.8) | 0.34 | 12.9 (13.0) | 0.31 | 1.13 |
| `deep --from-s 2 --duration-s 5` | 54.9 (68.5) | 0.28 | 29.7 (52.8) | 0.23 | 1.31 |
| `storm` | 2,842 (3,404) | 0.47 | 36.1 (47.6) | 0.48 | 1.00 |
| `storm-others`: the other controllers. In `storm-others-calm` they have 5.4 | | | 13.7 (18.5) | | |

There a nearly idle node used 0.0009 core, against 0.0007 at 5244d55, in one run of each.

### What holds the missed aims

This is the mean time of each [stage](../docs/development/stages.md) in ms, and after the slash the least that it could cost. Each column is one run with `--stages`, on the same VM.

| stage | `peak` | a third of it, on disk | `small`, on disk | `storm` |
|---|--:|--:|--:|--:|
| admitted | 0.37 / 0.02 | 0.28 / 0.02 | 0.28 / 0.02 | **210** / 0.03 |
| sealed | 1.90 / 0.67 | 1.50 / 0.66 | 1.70 / 0.66 | 3.86 / 0.70 |
| from the proposal to the fourth vote | **2.66** / 0.08 | **3.17** / 0.23 | **2.78** / 0.23 | 10.5 / 0.21 |
| the trees | **3.05** / 0.06 | 2.51 / 0.07 | 1.80 / 0.04 | 3.28 / 0.06 |
| decided | 2.27 / 0.03 | 0.55 / 0.03 | 0.53 / 0.04 | 5.53 / 0.08 |
| the last node's commit, and the wait for it to begin | 0.18 / 0.00 | **3.26** / 0.13 | 1.72 / 0.12 | 5.15 / 0.01 |
| all | 10.4 / 0.86 | 11.3 / 1.14 | 8.8 / 1.11 | 239 / 1.10 |

- **At peak no stage is near its least cost, because nearly all of the time is rests.** A message waits for about seven turns: two at its acceptors, one at each of 3.6 hops, and
  more in `decided`, for the last of the four trees that carry shards. That stage is 5.4 ms for the slowest 1%. Rests of 0.6 ms in place of 1 ms, with full parity, took
  a tenth off p99 for a tenth more CPU ([the journal](seal-macs.md)). So the two aims pull against each other.
- **On disk,** a message waits for two commits in a row, and each also for the one before it. A commit takes 1.1 ms among 48 logs, against 0.13 alone.
- **The storm needs more cores than this VM has.** The 27 nodes keep 23 of its 32 vCPUs busy, and the lab needs some too. The queue forms at the
  publisher, and a message that is admitted takes 28 ms. The other controllers wait for the same cores.
- **`deep` is short of cores too.** Its 108 nodes keep 30 vCPUs busy, or 25 on the faster VM. Its largest stage is the trees, at 34 ms of 127, whose least cost is 0.13.

A relay's CPU at peak, from one run of `bench/stages`, in cores:

| | measured | least |
|---|--:|--:|
| socket reads and writes | 0.084 | 0.028 |
| decoding, tallying, cutting, protocol steps and appending | 0.078 | |
| encrypting and decrypting | 0.048 | 0.019 |
| rebuilding, hashing and the erasure code | 0.041 | 0.023 |
| signatures and authenticators | 0.039 | 0.006 |
| waiting and waking | 0.035 | 0.046 |
| commits | 0.029 | 0.004 |
| clients, tracing and the rest | 0.024 | 0.005 |
| all | 0.377 | 0.132 |

No stage has a quarter of it. The least costs are timed on the idle machine, and under this load even hashing takes nearly twice as long. At that rate the bare operations
alone come to about 0.24 core, which is the aim for the whole node.

The figures below are older, from before the defences against a compromised controller, which
[cost time and CPU](lying-controllers.md#all-the-defences-together).

## On a machine whose disk can take the peak

A 32-vCPU Intel Xeon VM with one virtio disk (2.1 to 2.6 GB/s), at 4290ca1, against [the baseline](#the-baseline), d90e902:

    bench/run targets --only peak,calm --build baseline=../baseline/build --build now=build
    bench/run targets --only spray,pause --duration-s 7
    bench/run targets --only burst --duration-s 4
    bench/run targets --only outage --repeats 1
    bench/run timeline --repeats 1

`peak.toml` in full: 48 nodes, 40 controllers, 3,000 msg/s, a liar and a paused node.

| | p50 | p99 | cores a node | wire ratio |
|---|--:|--:|--:|--:|
| baseline | 125 (184) | 6,981 (8,394) | 0.57 | 5.5 |
| **now** | 23.1 (28.3) | **38.4** (46.4) | 0.35 | 1.56 |
| floor | 3.9 (4.3) | 11.5 (11.7) | 0.03 | |

| what | target | measured | verdict |
|---|---|---|---|
| p99 at peak, against the floor | 2x | 3.3x | **MISSED** |
| p99 with two faults, against calm | 1.25x | 38.4 against 35.2 (37.7): 1.09x | held |
| p99 under a spray, against calm | 1.5x | 32.0 (36.9): 0.91x | held |
| p99 with a relay paused, against calm | 1.25x | 35.0 (36.0): 0.99x | held |
| p99 of the others in a burst, against the floor | 2x | 77.8 (79.2) against 12.0 (31.5): 6.5x | **MISSED** |
| cores a node at peak | 0.25 | 0.35 (0.35) | **MISSED** |
| memory a node | 64 MiB | at most 39.6 | held |
| wire ratio at peak | 1.8 | 1.56 | held |
| catch-up after 10 s out at peak | 9,000 msg/s | 10,862, with live p99 at 56; one run | held |

In the burst, the bursting controller's own messages took up to 0.5 s. Idle CPU, the highest rate and
`quiet.toml` were measured only on the other machine, below, and held there.

**What limits it.** An entry waits for two syncs in a row where the floor waits for one, and for half a
2 ms rest at each hop. With logs on tmpfs p99 is 20 ms. A shorter rest costs CPU, which is already over
its target: about a third of it is hashing, TLS and signatures, and a quarter the kernel
([pacing.md](pacing.md), [shared-disk.md](shared-disk.md)).

One relay paused for 2 s, on 27 nodes at 1,000 msg/s, one run each. The others' p99 was 15.7 ms with
toruscast, 1,948 with Redis and 1,972 with MPI.

![latency through a pause](../bench/timeline.svg)

## On busier machines, with a slower disk

48 nodes, 40 controllers, a liar and a paused node (`peak.toml`):

| load | p99, baseline | p99, now | p99, floor | cores a node, baseline → now | wire ratio | set |
|---|--:|--:|--:|---|---|---|
| 1,500 msg/s for 6 s | 246 (252) | **32.4** (35.7) | 6.4 (6.9) | 0.54 → 0.34 | 5.5 → 1.6 | B |
| 3,000 msg/s for 6 s | 6,436 (∞) | 821 (1,178) | 8.4 (9.9) | 0.59 → 0.43 | 5.4 → 1.5 | C |
| 3,000 msg/s for 12 s | ∞ | 7,055 (7,178) | 6,083 (10,223) | 0.63 → 0.38 | 5.5 → 1.5 | A |

**Here we did not get a steady tail at the full peak.** In set A the disk could
not take even the floor. In set C it could, and our three runs gave 66, 821 and 1,178: the first while
the host was quiet, the others in rounds when it was not. [SCALE.md](../bench/SCALE.md) spreads the nodes over
many machines.

### How they were taken

Each set had a fresh 32-vCPU AMD EPYC VM with one shared virtio disk, on a host with other tenants.
"Waited" is how long the vCPUs waited for the host in each round, in seconds. Build commit d90e902
in `../baseline`, and add `--build baseline=../baseline/build --build now=build` to each command.

| set | "now" | waited: baseline; the rest | `bench/run ...` |
|---|---|---|---|
| A | 6b31479 | 11, 58, 86; 12, 63, 19 | `targets --only peak,calm,burst,quiet` |
| B | a1996f7 | 13, 25, 19; 24, 28, 6 | `targets --rate-scale 0.5` with `--only peak,calm,spray --duration-s 6` and `--only pause --duration-s 8`; `targets --only idle`; `ceiling --rate-scale 2` (baseline: 0.3) |
| C | 2d354ce | 73, 139, 5; 1, 50, 79 | `targets --only peak --duration-s 6` (filed as `peak-6s`); `targets --only outage`; for the baseline, `load --rates 1000,2000,3000 --duration-s 3` |
| D | 4290ca1 | not run; 0.4, 1.6 | `load --rates 1000,3000 --duration-s 3 --repeats 2`, after `make peers` |

### Targets

| what | target | measured | set | verdict |
|---|---|---|---|---|
| p99 at peak, against the floor | 2x | 821 (1,178) against 8.4; 6.7x in the best run | C | **MISSED** |
| … at half the rate | 2x | 32.4 (35.7) against 6.4: 5.1x | B | **MISSED** |
| p99 with two faults, against calm | 1.25x | 32.4 (35.7) against 27.5 (31.0): 1.18x | B | held at half the rate |
| p99 under a spray, against calm | 1.5x | 28.8 (30.4): 1.05x | B | held at half the rate |
| p99 with a relay paused, against calm | 1.25x | 31.6 (33.1): 1.15x | B | held at half the rate |
| p99 of the others in a burst, against the floor | 2x | 669 (817) against 2,638 (3,007) | A | not shown: the disk set both |
| cores a node at peak | 0.25 | 0.43 (0.44); 0.34 at half the rate | C, B | **MISSED** |
| cores a node, idle | 0.002 | 0.0007 (0.0007) | B | held |
| memory a node, in any run | 64 MiB | at most 63.3 | all | held, narrowly |
| wire ratio at peak | 1.8 | 1.50 (1.55) | C | held |
| highest rate of 2 KB with p99 under 50 ms | 3x the baseline | 6,000 (4,627) against 1,070 (981; best 1,800): 5.6x | B | held |
| p50 of `quiet.toml` | 1.2x the baseline | 82.8 (90.9) against 90.3 (101): 0.92x | A | held |
| catch-up after 10 s out at peak | 9,000 msg/s | 2,177 (2,055) | C | **MISSED** |

At the full rate, set A's peak was 1.16x the floor and 1.09x calm. We do not count these, since all
three were seconds behind. Spray and pause were not run at the full rate. In the outage runs live
traffic fell 14 to 15 s behind as well; no floor ran beside them, so we do not know the disk's part.
After a 2 s pause at half the rate, a node caught up at 10,892 (9,453) msg/s.

### Where the disk sets the figure

48 logs at peak need about 1.5 GB/s of one disk. In set A the floor, using under 0.03 core a node, fell 4.5
to 10 s behind in 12 s. Earlier single runs on the same kind of machine: the floor's p99 was 11 to 40 at
peak and 56 at 1.18 times peak, with the device at 1.9 to 2.0 GB/s; and an earlier build had a p99 of 22 at
peak with its logs on tmpfs, against 128 on disk ([shared-disk.md](shared-disk.md)). The disk
does not explain the 5.1x at half the rate.

## The baseline

The baseline is commit d90e902: six full copies, one message an entry. It already has signatures (Ed25519)
and staging. With p99 under 50 ms it holds 1,070 messages of 2 KB a second. Set A, each run's p50 / p99:

| | baseline | floor | now |
|---|---|---|---|
| peak | 735 / ∞<br>1,082 / ∞<br>1,144 / ∞ | 3,179 / 5,129<br>4,083 / 6,083<br>6,684 / 10,223 | 35 / 7,055<br>54 / 6,417<br>39 / 7,178 |
| calm | 1,934 / ∞<br>1,850 / ∞<br>1,844 / ∞ | 2,641 / 4,532<br>3,389 / 6,608<br>6 / 4,914 | 34 / 6,481<br>40 / 6,603<br>53 / 3,500 |
| burst | 829 / 8,700<br>404 / 7,289<br>1,398 / 8,874 | 4 / 2,992<br>610 / 2,634<br>633 / 2,190 | 37 / 1,077<br>39 / 2,434<br>38 / 3,612 |
| quiet | 76 / 386<br>101 / 509<br>90 / 398 | 30 / 65<br>33 / 74<br>31 / 74 | 83 / 267<br>91 / 432<br>81 / 291 |

## Peers

27 nodes for 3 s, set D. There are only **two** runs, and both are shown. [peers/README.md](../bench/peers/README.md)
says where the comparison flatters each side.

| | p99 at 1,000 msg/s | p99 at 3,000 | cores a node at 1,000 | at 3,000 |
|---|--:|--:|--:|--:|
| floor | 2.9, 3.6 | 3.3, 3.8 | 0.05 | 0.06 |
| MPI_Bcast | 6.9, 9.4 | 7.5, 7.3 | 1.00 | 1.01 |
| toruscast | 15.7, 18.6 | 21.4, 26.6 | 0.28 | 0.43 |
| Redis replica tree | 22.9, 31.3 | 2,375, 3,385 | 0.14 | 0.15 |

Beating Redis's p99: held at both loads. Under half of MPI's CPU: held. Within 2x of MPI's p99:
**MISSED**, at 2.1x and 3.2x.

![p99 against load](../bench/load.svg)

The baseline's line is from set C, on a busier host than the other lines.

## Not measured

Message sizes beside the floor (`bench/run sizes`), and the peers at more than two loads.
[payload.md](payload.md) has four sizes on an earlier commit, without the
baseline. The other trade-offs are in [pacing.md](pacing.md) and
[signatures.md](signatures.md).
