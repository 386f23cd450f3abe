# Lanes that follow the load, and a memory bound that was not one

**The problem.** On 27 separate machines, one controller's 25 MB/s was at some limit that fell as the
round trip grew (the figures are in `git show bca68e1:bench/SCALE.md`). That suggested a window, and made us do this sum.
Memory was split evenly among the sources, and a source can send only one lane's worth before its
neighbours have staged it, decided it and said so. With 40 controllers that was 400 KB in about five
hops and a sync. The busiest controller needs thirteen times the others' mean, and a hundred times
in a burst. `burst.toml` had hidden this, because its eight controllers get wide lanes.

**Options.** Wider lanes for all break the memory bound. A pool that copies draw on can be filled by a
liar. So (278f83f) each source keeps two thirds of an even share, and the rest goes to the sources
that get through their lanes fastest, counting only decided entries.

    toruscast-lab run bench/lanes.toml --dir /dev/shm/lab --pace-us 3000

| p99 in ms, three alternating runs on a busy 32-vCPU Xeon VM | even lanes | 4355bd7 |
|---|---|---|
| all messages | 414, 262, 279 | 80, 35, 38 |
| the other controllers' | 32, 23, 24 | 43, 27, 28 |

The others pay a few milliseconds, since the burst now gets through. But it is probably not
what limited those 27 machines: there, twice the memory had not helped, and the busiest controller
was at 0.87 of a core. We did not repeat that run then. [When we did](windows.md), it was the lanes.

Narrowing a lane is the delicate part: the child drops copies that its parents believe it holds. It
closes and reopens its window, and they start over. The simulator's traffic is too light to narrow a
lane, so we once ran 6,000 seeds with the thresholds changed to narrow at every chance. Copies were
dropped 352 times, and no seed failed.

**The bound.** The independent check then caught a node at 64.4 MiB, catching up at peak after a pause.
We had grown the log's cache and its write buffer without taking enough from the lanes. Lanes that
follow the load need less, so they went from 24 to 16 MiB, and the cache from 12 to 9 (4355bd7).
Only the lanes are bounded by construction within `memory_bytes`. The other 48 MiB are an allowance
for parts that each have a bound of their own, and whose worst cases would add up to more.
