# What the fixes after 0.2.0 cost

bf29a673 and 621cc8e1 ran in turn, three times each, on one 32-vCPU VM with a noisy host. Each figure is the median, with the worst run in brackets.

| | bf29a673 | 621cc8e1 |
|---|--:|--:|
| `bench/main-job`: p99, ms | 14.9 (16.1) | 10.5 (19.8) |
| cores a node | 0.368 (0.381) | 0.371 (0.390) |
| **largest RSS, MiB** | 49.1 (49.9) | 52.2 (53.0) |
| `bench/interfaces`: **`publish --jsonl` of 100 B, µs** | 9.21 (9.49) | 10.7 (12.2) |
| **Python's reconnecting publisher, 100 B, µs** | 21.2 (22.2) | 29.4 (31.2) |
| the same, 64 KiB, µs | 543 (649) | 579 (598) |
| the command in `applied`, ms | 8.02 (9.13) | 11.3 (59.1) |
| `get --prefix`, ms | 28.2 (39.0) | 38.3 (39.7) |
| `bench/large-values`: 64 MiB to nine nodes, ms | 941 (1,196) | 1,072 (1,163) |
| `apply` of 64 MiB, ms | 272 (366) | 367 (502) |
| `bench/apply jobs`: orders a second | 1,649 (1,413) | 1,649 (1,416) |

Only in the bold rows was every new run worse than every old one. The main job's p99 followed the host's load, and the one quiet pair gave 9.45 and 9.65 ms.
Each of its runs acknowledged all 360,282 orders, with none wrong or missing. Other publishes, `get`, transactions and `rollback` showed no clear cost, through the command, C++ or Python.

## With settled acknowledgements

bf29a673 and f623d94a ran in turn in the same way, so the difference holds every fix between them. Each cell has the old figure and then the new.

In `bench/main-job`, every run acknowledged all 360,282 orders, with none wrong or missing. The old lab was given the new report of `ack_ms`. Its worst latencies are all from one run on a noisy host.

| | old → new |
|---|---|
| ack p50, ms | **4.28 (5.16) → 47.1 (47.2)** |
| ack p99 | **7.47 (12.9) → 65.2 (66.6)** |
| ack max | **14.8 (45.2) → 95.3 (155)** |
| last node p50, ms | 6.42 (8.9) → 7.02 (7.52) |
| last node p99 | 11.3 (20.6) → 11.5 (12.9) |
| last node max | 20.9 (61.9) → 42.1 (52.4) |
| cores a node | **0.39 (0.392) → 0.418 (0.43)** |
| cores, busiest node | **0.567 (0.584) → 0.603 (0.616)** |
| largest RSS, MiB | 48.5 (48.9) → 49.1 (52) |
| wire ratio | **0.464 (0.465) → 0.485 (0.485)** |

`bench/answers --seconds 3` has 48 nodes, and *busy* is 3,000 orders a second. A publisher that waits for each answer gets far fewer than a controller's mean of 75 a second there.

| | idle | busy |
|---|---|---|
| lone, median ms | **7.5 (7.6) → 9.4 (9.7)** | **15.6 (18.4) → 76 (76.1)** |
| lone, slowest ms | **14.3 (14.7) → 19.4 (20.9)** | **23.9 (26.3) → 81.9 (85.8)** |
| serial, a second | **157 (152) → 58 (58)** | **57 (52) → 17 (17)** |
| serial, median ms | **6.4 (6.9) → 19.3 (19.5)** | **17.1 (18.5) → 59.2 (59.3)** |
| serial, slowest ms | **12 (13.8) → 22.8 (24.1)** | **33 (34.5) → 66.4 (69.6)** |
| pipelined, a second | 13370 (11935) → 11377 (11110) | 15034 (10895) → 12630 (11379) |
| cores a node, no timed publisher | 0.004 (0.005) → 0.004 (0.004) | **0.352 (0.369) → 0.387 (0.391)** |
| cores a node, lone | **0.021 (0.021) → 0.023 (0.023)** | **0.344 (0.363) → 0.39 (0.393)** |
| cores a node, serial | 0.143 (0.144) → 0.082 (0.082) | **0.354 (0.366) → 0.389 (0.396)** |

`bench/interfaces --rounds 1` has nine nodes, and gives ms for each use unless the row says otherwise.

| | command | C++ | Python |
|---|---|---|---|
| publish 100 B | **10.4 (10.8) → 12.4 (12.4)** | **3.87 (4.1) → 18.2 (18.2)** | **4.01 (4.18) → 19.9 (19.9)** |
| publish 8 MiB | 103 (137) → 110 (113) | 98.9 (106) → 109 (112) | 97.3 (111) → 108 (110) |
| pipeline 100 B, µs | **5.66 (9.23) → 10.2 (10.5)** | 11.6 (12) → 11.9 (13.8) | 10.6 (13.4) → 12 (14) |
| pipeline 64 KiB | 1.33 (1.48) → 1.48 (1.79) | **0.504 (0.525) → 0.591 (0.666)** | **0.478 (0.514) → 0.594 (0.789)** |
| reconnecting 100 B, µs |  | 15.6 (16.6) → 17.7 (18.4) | **14.6 (16.3) → 27.9 (28.1)** |
| reconnecting 64 KiB |  | 0.627 (0.745) → 0.771 (0.776) | **0.526 (0.552) → 0.665 (0.68)** |
| get 100 B | 6.4 (6.64) → 6.09 (6.15) | **0.0769 (0.0947) → 0.101 (0.108)** | 0.213 (0.244) → 0.244 (0.292) |
| get 8 MiB | 17.4 (17.7) → 18.4 (19.2) | 12.4 (13.6) → 11.6 (12.6) | 10.3 (10.8) → 10.3 (10.8) |
| txn | 16.1 (17.9) → 16.5 (17.7) | 7.16 (7.39) → 7.16 (7.32) | 13.4 (14.3) → 12.8 (12.9) |
| prefix | 37.8 (38.3) → 37.2 (39) | 25.8 (29.2) → 22.6 (24.4) | 42.3 (55.4) → 33.4 (35.4) |
| applied | 6.5 (7.47) → 7.55 (8.2) | 2.88 (2.94) → 2.94 (3.15) | 3.54 (3.55) → 3.55 (3.69) |
| rollback | 53.5 (53.9) → 51.6 (53.2) | 57.1 (58.1) → 58.1 (59.4) | 120 (121) → 119 (120) |

## With the fixes up to a6d817a1

bf29a673 and a6d817a1 ran in turn in the same way, on a quiet host. A cell is bold if every new run was worse than every old one. [The past results](past-results.md#the-main-job-at-a6d817a1) have the main job.

`bench/interfaces --rounds 1`, with its logs on tmpfs, in ms for each use unless the row says otherwise:

| | command | C++ | Python |
|---|---|---|---|
| publish 100 B | **7.18 (7.26) → 10.6 (10.7)** | **3.32 (3.35) → 19.9 (19.9)** | **3.59 (3.76) → 20 (20)** |
| publish 8 MiB | 75.4 (77.3) → 80.4 (81) | 73.3 (77.5) → 84.1 (88) | 71.4 (75.4) → 81.5 (84.3) |
| pipeline 100 B, µs | **5.13 (5.6) → 8.49 (10.5)** | **10 (10.7) → 13.7 (13.8)** | 9.34 (10.4) → 12.3 (18.1) |
| pipeline 64 KiB | **1.06 (1.16) → 1.47 (1.69)** | **0.382 (0.388) → 0.574 (0.582)** | **0.305 (0.311) → 0.585 (0.586)** |
| reconnecting 100 B, µs |  | 12.7 (13.4) → 14.2 (17.6) | **12.8 (14.4) → 20.1 (20.4)** |
| subscribe 100 B, µs | **1.48 (1.53) → 1.7 (2.58)** | **0.312 (0.321) → 0.376 (0.553)** | **3.67 (3.68) → 6.37 (6.56)** |
| subscribe 64 KiB, µs | 255 (258) → 266 (354) | 52.2 (73.9) → 43 (48.2) | 57.4 (62.5) → 68.3 (110) |
| get 100 B | 4.58 (6.12) → 4.64 (6.24) | 0.0794 (0.0953) → 0.0973 (0.119) | 0.215 (0.249) → 0.217 (0.286) |
| get 8 MiB | 20.9 (22.1) → 18.1 (18.2) | 13.4 (14.7) → 13.1 (14.3) | 12.2 (12.4) → 12.6 (13) |
| txn | 12.1 (13.3) → 13 (14.5) | 5.55 (5.75) → 6.03 (6.18) | 18.6 (18.8) → 17.9 (19.2) |
| prefix | 29.9 (35.9) → 30.4 (33.8) | 21.3 (25) → 22.1 (22.7) | 31.3 (32.3) → 42.3 (58.9) |
| applied | 6.86 (6.95) → 7.71 (8.76) | 2.82 (2.92) → 2.93 (3.02) | 3.46 (3.68) → 3.55 (3.96) |
| rollout 100 B | **79.2 (79.7) → 84.7 (86.3)** | 91.4 (92.1) → 86.2 (90) | 180 (180) → 180 (180) |
| rollout 4 MiB | **143 (146) → 151 (152)** | 147 (158) → 162 (164) | 149 (165) → 165 (172) |
| history | 6.84 (8.63) → 7.33 (8.03) | 1.1 (1.15) → 1.15 (1.27) | 6.69 (8.3) → 6.81 (8.02) |
| rollback | 45.3 (47.8) → 48.9 (49.2) | 47.5 (49.3) → 48.8 (50) | 119 (120) → 119 (121) |

`bench/large-values --shape 3x3 --rounds 1 --only value,readers` has values of 64 MiB, and gives ms unless the row says otherwise.

| | old → new |
|---|---|
| to every node, the median of a run's three values | **426 (451) → 479 (480)** |
| publish as state | 415 (458) → 444 (472) |
| `get` | 97 (108) → 100 (115) |
| `get` in Python | 69 (71) → 67 (67) |
| `subscribe --jsonl` | 113 (113) → 116 (118) |
| `apply` | 388 (421) → 408 (410) |
| p99 of small orders beside a value | **8.37 (9.08) → 9.55 (10.44)** |
| largest daemon, MiB | 23 (24) → 24 (25) |

`bench/apply jobs` ran 1,653 (1,652) → 1,803 (1,653) orders a second.

`bench/apply backlog` ran 277 (266) orders a second at bf29a673, which is about 7 s a run. **At a6d817a1 it has no figure:** each run was given 10 s, and none of the three had ended by then.
It was not stuck: one run of each on four busy cores ended, at 75 orders a second for bf29a673, 115 for 04f7338f and 89 for a6d817a1. Those are too noisy to compare.
An order by itself took 2.2 ms at bf29a673, and 3.6 to 3.8 ms with these fixes, also on a busy machine.
