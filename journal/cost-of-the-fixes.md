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
