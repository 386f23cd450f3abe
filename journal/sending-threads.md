# Sending on other threads

This decision stands. The threads have since been [shown to gain a quarter](flow-control.md#the-sending-threads) from end to end.

**The problem.** In `bench/storm.toml` a controller must encrypt and send 1.2 GB a second. With nothing else to do, one
thread spent 66 to 93% of its time on that.

The figures are from `links_bench 3x3x3 18000 65536 1000 1 1`, in which one node sends at that rate, on a noisy 32-vCPU Xeon
VM. They are three alternating runs each. The last column offers all that the links will take, in two runs.

| | share of the main thread's time spent writing | the sender's cores | at most, GB/s |
|---|---|---|---|
| one thread | 0.93, 0.89, 0.66 | 0.98, 0.97, 0.75 | 1.1, 1.8 |
| a fork and a join, with two helpers (`X_PAR` in commit 33deadb) | 0.65, 0.62, 0.69 | 1.53, 1.37, 1.51 | 1.3, 1.4 |
| one thread, socket buffers fixed at 2 MB (`X_BUF`) | 0.91, 0.74, 0.55 | 0.99, 0.83, 0.61 | |
| one thread, reads of 512 KiB (`X_READ`) | 0.70, 0.77, 0.77 | 0.78, 0.86, 0.87 | |
| one thread, in a later series | 0.75, 0.89, 0.85 | 0.84, 0.99, 0.94 | 1.6, 1.7 |
| **three threads, and no join**, in that series | 0.11, 0.12, 0.13 | 1.04, 1.26, 1.49 | 3.1, 2.9 |

**The wrong guess** was that a fork and a join would divide the time by three. It took off about a fifth, for half as much CPU
again. The main thread still wrote its share, and then waited for the slowest helper. We think that waking threads in a VM
is most of that wait, but did not measure it apart.

**The choice.** A link lends its batch and its key to a thread, and collects them at a later step. The main thread only
copies frames and hands them over. The price is that such a link may hold two batches, about 650 KiB, and not one.

The socket buffers and the size of a read made no difference that stood out from the noise, so the kernel goes on sizing its
buffers, and reads stay at 128 KiB.

**The storm itself did not gain yet.** Over 2 s its p99 was 2.7 and 2.8 s without the threads, and 2.6 and 2.9 s with them. It
ran at under half its rate either way, so something other than the links held it at that commit.
