# Commits on a busy disk

**The problem.** With 48 logs on one disk and a third of the peak, p99 was 22 ms beside a floor of 4.6, and 10 ms
with the logs on tmpfs. All figures are from a 32-vCPU AMD EPYC (Zen 5) VM. Its disk is virtio with one queue, a write-back
cache and no FUA, and holds ext4 without a journal. Unless a table says otherwise, a figure is one run of 4 to 6 s.

    A = bench/peak.toml --from-s 2 --rate-scale 0.3333      48 nodes
    B = bench/small.toml --rate-scale 0.3333 --mean-kb 18   27 nodes

## What the device saw

We recorded the block layer's tracepoints and every `pwrite` of A with `perf record`, which slows both sides.

| | the floor | we |
|---|--:|--:|
| writes of data a second | 23,300 | 21,000 |
| MB/s | 552 | 575 |
| writes of metadata a second | 7,400 | 11,000 |
| flushes a second, after the kernel has merged them | 1,400 | 1,900 |
| discards a second | 0 | 280 |
| a `pwrite`, in ms: mean, p99 | 1.83, 3.3 | 1.80, 5.9 |

We had believed that our commits were much slower than the floor's. On average they were not. Both commit without a break,
so both keep the device's queue full, and a commit that takes 0.12 ms alone takes 1.8. The floor pays that twice, for the
commit under way and for its own. We paid it up to four times, since the acceptors' commits come first. Nothing was
allocated or converted by a commit, and no zeros were written during the run.

A commit is two or three requests in a row: the data, the inode if the clock has ticked since the last one, and a flush.
The inode is written because this file system has no journal. The floor pays for it too, and we found no sound way round it.

Our tail came from bursts of chores. All logs fill at the same rate, so all 48 prepared their next segment within about
100 ms. At the first, second, fourth and eighth segment each also replaced up to seven files of publish ids, although the
log was nowhere near a trim. Commits then took up to 12 ms. (The lab's segments are 4 or 8 MiB in so short a run, so it
prepares more often than a node with the default of 64.)

## What was changed

1. **No publish ids are saved until the log is half way to a limit** (e568d4b). The discards went.
2. **Each log prepares its next segment at a random point** (731fb89). We did not measure this on its own.
3. **Commits that queue are spaced** (46e2409), except those that stage an entry.
4. **A commit that overwrites is asynchronous** (46e2409).

### Spacing

With the worker thread, and the first change in:

| A | p50 | p99 | cores | mean of `staged`, ms |
|---|--:|--:|--:|--:|
| no spacing | 11.2 | 19.7 | 0.30 | 1.9 |
| 2 ms apart | 9.4 | 19.0 | 0.27 | 1.0 |
| 3 ms apart | 10.5 | 18.2 | 0.27 | 1.1 |
| twice the mean duration apart | 11.0 | 26.1 | 0.28 | |

A fixed spacing would also slow a disk that has no queue. So the spacing is a multiple of the time by which commits
exceed the quickest recent one. With asynchronous writes the optimum is flat, and we took 4:

| multiple | A: p50, p99 | B: p50, p99 |
|---|---|---|
| 0 | 10.7, 15.3 | 5.9, 13.0 |
| 3 | 8.9, 13.2 and 9.2, 13.9 | 5.7, 11.4 |
| 6 | 8.2, 13.0 and 8.9, 13.1 | 6.2, 12.6 and 6.7, 12.5 |
| 10 | 8.7, 13.4 | 6.2, 11.1 |

### Asynchronous writes

A commit on the worker's thread wakes a thread four or five times: for the hand-over, for each request, and to report back.
A throwaway program had 48 writers each sync 28 KiB every 2.4 ms, three times each way, alternately:

| | p50, ms | p99, ms | the process's CPU for a write, µs |
|---|---|---|---|
| a thread and `pwrite` | 0.51 to 0.66 | 1.15 to 1.73 | 130 to 138 |
| `io_submit` | 0.35 to 0.42 | 0.92 to 1.57 | 50 to 53 |

A kernel thread issues the flush, so about 15 µs a write has only moved out of the process, and is in no figure for a node's CPU.
In A this step took p99 from between 17 and 23 ms to 13. We use Linux's native interface, because sites turn io_uring off.
It needs four system calls, and libaio would only wrap them.

`io_submit` can block in the file system, so it runs under the same standby thread as a quick commit. A write that
makes a file longer blocks there as a rule, so a growing log keeps the worker.

**A mistake.** Encoding moved to the loop's thread, and with it the first touch of the write buffer's huge page, which takes
about 6 ms on this VM. In 2 s of B a loop ran for more than 2 ms without a break about 50 times. The test of the profiler caught it,
because it lost up to half of a relay's samples, probably as the loop changed threads. A chore now touches the page, and 7 such
runs were left. We did not find the cause of those.

## Not built

- **Overlapping commits.** Recovery tells damage from a torn write because one commit runs at a time. It would also add requests to a full queue.
- **One request in place of a write and a flush.** The kernel already does that on a device with FUA.
- **Writing less at acceptors.** They already write an entry once, and then a reference of 32 bytes.

## Where it stands

Three rounds of 6 s at 46e2409, alternating. The median, and the worst in brackets. Every log was checked.

| | p50, ms | p99, ms | cores a node |
|---|---|---|---|
| A | 8.5 (13.5) | 13.0 (32.0) | 0.24 (0.25) |
| A at 5244d55 | 12.2 (14.4) | 21.8 (22.3) | 0.25 (0.27) |
| A's floor | 2.5 (3.4) | 4.3 (5.8) | 0.05 |
| B | 6.3 (6.7) | 11.7 (12.1) | 0.26 (0.27) |
| B at 5244d55 | 11.0 (11.5) | 15.2 (16.5) | 0.28 (0.30) |
| B with `MPI_Bcast` | 3.3 (4.3) | 9.3 (10.8) | 0.99 |
| B's floor | 2.0 (2.0) | 3.6 (3.9) | 0.07 |

A is 3.0 times its floor, against a target of 2.5. In its worst run the device's counters were as in the others, and we do not
know what slowed it. B is 1.26 times MPI, on 0.27 of its CPU against a target of 0.25. On tmpfs, in one run each, p99 was
8.9 ms for A and 7.6 for B. So the disk now adds about 4 ms, where it added 12 to A.

The means of one run with `--stages`, in ms:

| stage | A | its least | B | its least |
|---|--:|--:|--:|--:|
| `staged` | 0.99 | 0.11 | 0.69 | 0.13 |
| `commit_begun` | 1.80 | 0 | 0.67 | 0 |
| `on_disk` | 0.97 | 0.10 | 0.61 | 0.12 |
| all the others | 5.03 | 0.60 | 4.64 | 0.61 |

The least is that of an idle disk. With this load on it, the floor's median for the last two stages together is 2.5 ms in A and 2.0 in B.
