# Reading back from a slow disk

## The problem

Three of six runs on 4,096 nodes gave gaps. A model that had not written the code reproduced that on one machine, over a block device with one queue and 1.35 times the load's rate. It counted who reads: mostly the node's own subscribers, and after a return all six neighbours. It also tried a dozen switches, each alone. This page is about building the three that held.

## Commits through the kernel's cache (`CommitCaching`)

| option | verdict |
|---|---|
| 12 MiB more for the log's own cache | It held in the trials, but takes a fifth of the node's memory, and a longer pause passes it too. |
| Every commit through the cache | Not tried. The usual commit would lose its one asynchronous write, and a busy log would push the jobs' files out. |
| Every commit of over 512 KiB | It held at 1.35 times the load. By our arithmetic it has a hole between 1.5 and 2 times: the reader gets 256 KiB for each commit, so the commits settle below that size, and the reader at less than the load. |
| **Commits of over 256 KiB while somebody reads from the files, and any of over 1.5 MiB** | Chosen. 256 KiB is where the reader begins to give way, so it either gets four times what is written, or need not read what is written. The second rule keeps the one large commit after a stall. |

The pages are dropped 5 s after the last such read. Until then they are clean, so the kernel can take them at any time, and the reader then asks for them again. Under a memory cgroup it did no worse than 0.4.0, and with 6 MiB of cache or less both thrash. A neighbour that lies can keep a slow disk's commits in the cache, which costs a copy and no sync more.

## Reading only what is needed (`Store::is_at_hand_in_stream`)

A subscriber wants every source, so the log still reads ahead along the file for it. A neighbour wants some sources, and of the others every n-th digest. For it the log can read ahead along that one source, in its stride. The sentinels' positions need one record each.

All requests share one queue of 1 MiB, or 256 KiB while commits are slow. The trials showed why: unbounded, exact reads put the neighbours 10 s behind. Bytes that the kernel still has take no room in that queue. A record counts as there only if no request for any part of it is still under way, since its first and last blocks may have come with other records.

**Our first version always read like that, and lost messages.** A model that had not written it gave the neighbours disks of 150 operations a second. A return then took 30 s in place of 2.8, and under load the node fell past retention. No fixed rule fits both disks: one operation is worth 13 KB on the first, and a megabyte on the second. So `ReadOrder` reads whole stretches, as before, and tries single records only while those come at less than twice the load. It goes back at once if the disk then moves much less. That is a feedback loop, which we would rather not have; both disks are in its tests. Our first measure for it counted only the reads, and gave up good trials while the commits were making up for lost time.

Digests in the index would spare the votes all reads. That needs a new format, and was not needed for these cases.

## Sharing the lag (`LagBalancer`)

The balancer now also acts while the disk or the cores hold the node up. [An earlier trial](cheaper-when-behind.md) rejected that, because a starved block then took 32% of the load in place of 44%. But a gap follows the worst stream, and not the mean. We chose safety, but only from a sixteenth of the logs on. Our first version acted from 2 s on, and a model that had not written it showed a modest controller 13 s late beside a storm, on logs that were nowhere near a trim. On logs of 256 MiB that cost remains: 13 s against 1.8, in one run.

## Results

Each row is three runs of each version in turn, at 51e259a9, with two or three cases side by side on 32 cores. The load is 3,000 orders of 2 KB a second, and the logs last about 12 s, or 30 s for the return.

| case | 0.4.0 | now |
|---|---|---|
| 12 of 160 nodes share a disk that stalls for 1.5 s every 10 s | 6 to 15 s late at the end; gaps in one run | no gap; at worst 2.7 to 3.2 s late, and 0.1 s at the end |
| ... read back, MB/s a node | 1.3 to 2.3 | 0.00 |
| A node is back after 20 s, beside six slow disks | still 20 to 21 s late | level at the end |
| 12 nodes get 55% of their CPU time for 25 s | at worst 5 to 17 s late; gaps in two runs | no gap; at worst 4 to 8 s late |
| [State on a slow disk](bugs/saving-state-stopped-a-node.md) | 25 to 26 s late, and a skip in each run | at worst 0.4 s late, with a log of up to 133 MiB |
| A storm of 40 controllers: the part that is acknowledged in 30 s | 32.1 to 32.9% | 31.5 to 32.2% |

An earlier set ran on the version before `ReadOrder`, with a third fewer cores for the starved block's cluster, and a hypervisor that took a tenth of them. There 0.4.0 had gaps in every run of the shared disk and of the starved block. The new version had none, but its starved block was up to 16 s late, and still 6.5 to 10 s late at the end.

In one run each on a crowded machine, a node with its own stalling disk was at worst 2.4 s late, and a subscriber that paused for 3 s caught up. Neither had a gap.

Nothing here helps a node that stays below the load: publishers must wait for that one.
