# Which feedback loops the data path needs

**The problem.** Thirteen parts each steered by what they measured, and reacted to one another. We switched some off, to see what they gain. Figures without a link are single simulated runs.

| loop | what it steers | outcome |
|---|---|---|
| `Pacer` | rests, by CPU time, by the links' queues and by late wake-ups | Only the last is left. Following the queues [doubled the others' wait in a storm](storms.md), and gained no goodput there. It has since got [one step for full links](storms.md#longer-turns-on-full-links) back, and takes [its waits from the kernel](waiting-for-a-core.md). |
| `CommitPacer` | the time between commits | Deleted. |
| `Committer` | the way to commit | Two ways are left, of four. The right one [saves a ninth on tmpfs, and a fifth on a disk](ways-to-commit.md). |
| `Sealer` | the thread that signs | Deleted. The job's bytes, its MACs and the kind of key decide that now. At the peak on 27 nodes, sealing took 0.24 ms on average with the running mean and without it, in three runs of real daemons each. |
| `SendPool` | the threads that write | Kept: [162 MB/s against 129](flow-control.md#the-sending-threads). |
| `LinkCredit` | the bytes under way on a link | Kept. With windows of 2 MiB and 127% offered, goodput fell from 86% to 61%, and the p99 from the acknowledgement rose from 390 to 1,154 ms. It had seemed useless because it was tried where cores, and not links, were the limit. Its second estimate, of the wait with the rests in it, [has gone](phased-turns.md#a-node-that-is-short-of-cores). |
| `LinkScheduler` | parity, by congestion | Kept: six shards could use only two thirds of a link. |
| `RoundTrips` | the timeouts | Kept. Its figure for queueing no longer steers anything, and is only shown. |
| `OverdueTimer` | the spare trees | Kept, and not switched off: its backing off is what bounds a liar that invents entries. |
| `Puller` | who supplies an entry | Kept. On four shards alone, 127% offered gave 62% against 82%, and 72% beside two dead nodes gave 44% against 72%. |
| `LagBalancer` | the sources of a slow node | Kept. Without it, a node that caught up had 31% of its busiest source when it had all of the lightest. With it, it had half of each. Retention passes the worst one. |
| `WindowAllocator` | the lanes | Kept: [a burst's p99 of 38 ms against 279](lanes.md). |
| `BackPressure` | admission | Kept. |

**Eleven of the thirteen are left, and two ways to commit of four.** `SettleWindow` came with the quorum, and makes twelve: it holds a controller back so that logs do not trim what is unsettled.
Two thresholds were added, [both for storms](storms.md): four shards above 32 MB/s, and the hold behind full links.

**A liar can still hold an overloaded cluster to half of its capacity,** and no simpler rule ends that. The half is [the promise](../docs/design/back-pressure.md) that an honest node of about that speed loses nothing.
A liar can report exactly what such a node would. A larger fraction would only move the line between the nodes that are waited for and those that are dropped.
