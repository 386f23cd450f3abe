# How a node knows that it lacks a core

**The problem.** The pacer measured how late each rest ended. A node that was too slow ever to rest therefore kept the shortest interval, and its controller did not gather.
[A unit test found that](starved-machines.md), after fixed turns of 10 ms had beaten the pacer's own on 32 machines.

| signal | |
|---|---|
| an overrun counts as lateness | Not run. A storm overruns too, on a machine with cores to spare, and would then be made to rest. |
| the time that has passed, less the CPU time | Not built. It takes a system call in each turn, and counts a blocked write as a wait. |
| the sum of the waits in the kernel's `schedstat`, which may be a quarter of the time (3af1b84) | It lost: see below. |
| **the mean length of one such wait** (757c527) | **Kept.** It takes the place of the lateness in the old formula, so there is still one rule. The file is read 20 times a second. |

**We expected the sum to be the better signal.** But it grows with a node's own work, so the controllers slowed down first, and every message passes one. The relays kept their short turns.
These are medians of three alternating runs on a quiet 32-vCPU AMD EPYC VM, on tmpfs, beside a liar and a paused node. Times are p50 / p99 in ms, with the worst p99 in brackets.

| | by lateness | by the sum |
|---|---|---|
| the peak of real orders on 48 nodes | 5.7 / 9.2 (12.8) | 5.7 / 8.6 (9.1) |
| 16x3x3 | 11.2 / 16.5 (17.4) | 11.3 / 17.4 (18.0) |
| one controller's MB/s, and the least | 194 (189) | 188 (183) |
| 27 nodes at 1,000 a second, beside 32 spinning jobs | 10.4 / 32.9 (33.9) | 17.9 / 45.8 (60.3) |
| the peak on 63 nodes and 12 cores | 47 / 103 (143) | 75 / 123 (138) |
| ... a plain relay's cores | 0.137 | 0.155 |

In those runs a relay's mean wait was 0.03 to 0.06 ms with cores to spare, in the storm and beside the jobs alike. With 63 nodes on 12 cores it was 0.7 to 0.9 ms under the old rule. So the mean tells the cases apart, which the sum did not.

The mean itself was timed only on a crowded host. There, with 63 nodes on 12 cores, three alternating runs gave 132 / 199 (265), where the lateness gave 190 / 2,014 (2,316). A relay took 0.147 core in place of 0.144.
**That it undoes the sum's loss beside jobs is not shown.** On that host the median wait beside jobs ranged from about 14 ms to between 66 and 126 under each of the three signals.

A kernel without `CONFIG_SCHED_INFO` keeps no such account, and a node there keeps the usual interval. Time that a hypervisor takes counts only while the node is waiting in a queue.
