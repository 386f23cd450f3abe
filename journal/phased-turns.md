# Phased turns, and fewer of everything for the same wait

**The problem.** [Tuning was flat](cost-of-a-turn.md). A relay's CPU follows the number of its turns, and the wait follows their length, so every gain of one was a loss of the other.
Only a schedule that carries a copy further for each turn could improve both.

**The outcome.** Neighbours now take their turns half an interval apart. That gives a fifth fewer turns and a shorter wait. Four smaller changes take 1 to 6% of the CPU each.
**0.1 core at the peak is out of reach by any schedule:** with turns of 1, 1.5 and 2 ms a relay took 0.285, 0.226 and 0.202 core, which is 165 µs a turn and 0.12 core without any.

Commit 8013ca8 has the model, `bench/schedules.cc`. Its parents have every option behind a switch, and `bench/trial`, which made these figures. Unless marked, each is **one run** of 5 s
on a 32-vCPU AMD EPYC VM without AVX-512, on tmpfs, beside a liar and a paused node. Runs in a row drifted by about 3%. Times are p50 / p99 in ms. [The results](past-results.md#the-data-path) have the whole.

## The model

It follows the real trees of 16x16x16 from 40 sources, with two of the source's neighbours silent, and wake-ups that are 70 µs late. A *hop* is the work and the wire. The figure is the p99 from the certificate to the last decision.

| schedule | turns a second | hops of 0.15 ms | and clocks off by 0.1 ms | clocks that disagree | hops of 0.4 ms |
|---|--:|--:|--:|--:|--:|
| free phases, 1 ms, as before | 1,000 | 17.7 | 17.8 | 17.8 | 24.0 |
| free, 1.5 ms | 667 | 24.8 | 24.7 | 24.9 | 30.7 |
| **alternating,** 1 ms | 1,000 | 14.0 | 15.0 | 18.1 | 17.4 |
| alternating, 1.5 ms | 667 | 21.2 | 20.8 | 24.8 | 21.2 |
| alternating, 2 ms | 500 | 28.1 | 27.7 | 31.4 | 28.1 |
| a phase that rises by 0.5 ms with each step, 2 ms | 500 | 32.1 | 32.1 | 31.6 | 32.1 |
| a sweep up and one down, in 3 ms | 667 | 19.4 | 24.8 | 48.8 | 70.8 |
| the same in 4 ms | 500 | 24.2 | 24.9 | 63.9 | 36.5 |

**We hoped for a copy that crosses many hops in one period.** With one turn a period, what a hop gains in one direction it loses in the other, and every majority needs both. Half a period is then the best there is.
Sweeps get round that with two turns, and write each link half as often. But they win only with quick hops and good clocks, and otherwise take up to three times as long. We did not build them again.

Alternating hides the hop inside the wait, so it gains most where hops are slow. With bad clocks it is what we had. [An earlier trial](when-links-are-written.md) found little in it, with a tail of 9 ms in every row.

The phase comes from the node's coordinates and its own wall clock. Learning it from the neighbours would need no clock, but it would be one more feedback loop, and would give liars a say.
We chose 1.25 ms: the model gives 17.7 ms with hops of 0.25, which leaves 7 of the 25 for the commit round and the disks. With clocks that disagree it gives 23.8, where 1 ms gave 20.6.

## Each change by itself

CPU is a plain relay's, in thousandths of a core, at the peak on 27 nodes.

| | without | with | |
|---|---|---|---|
| alternating phases against random ones, at 1.25 ms | 5.6 / 8.5, 258 | 5.2 / 12.0, 261 | **kept.** Five similar runs had a p99 of 8.0 to 8.3 |
| ... at 1.5 ms | 6.7 / 10.8, 235 | 6.0 / 10.2, 226 | |
| ... real orders on 48 nodes, at 1.25 ms | 6.8 / 10.3 | 5.8 / 9.5 | |
| ... 16x3x3 at 1.5 ms, on a crowded host | 18.2 / 34.9 | 15.8 / 28.3 | |
| decide first and write once, in two simultaneous pairs | 302, 296 | 305, 299 | **kept:** no gain, but half of a turn's code goes, and the next row needs it |
| tell a parent that its shard is not needed, two pairs | 290, 292 | 282, 285 | **kept:** the wire ratio falls from 1.36 to 1.27, and on 48 nodes from 1.51 to 1.36 with the row above |
| libipsec-mb's AES-GCM for AVX2, two pairs | 296, 300 | 288, 279 | **kept** |
| commit in every other turn | 5.0 / 8.3, 247 | 5.9 / 9.0, 233 | **kept on tori of ten hops or more,** where longer turns would cost more of the wait |
| ... the mean node on one shared disk, at 1,000 a second | 6.4 / 9.5, 278 | 7.1 / 9.8, 252 | |
| no proposal interrupts a rest, at 1 ms: the mean node | 4.4 / 7.4, 423 | 6.5 / 9.3, 362 | only when short of cores. A plain relay gains nothing |
| wake at every slot, even with empty links: 16x3x3 | 16.5 / 30.4, 109 | 15.8 / 28.3, 105 | no: within that host's noise |
| no MACs from a quiet controller, at 100 a second | 65 | 69 | no |
| ... and then a ping for 32 entries in place of 4 | 69 | 64 | no, [as before](cost-of-a-turn.md) |

**A fifth of all copies leave after their receiver has decided,** by the model. [Windows on the copies](the-relays-path.md#what-lost) had not saved them, because the news left a turn too late: with the old order of a turn, the ratio stayed at 1.39.
At first every parent was told. That sent a slow node a frame for each entry, and `SlowBlock` fell to 72%.

## A node that is short of cores

**The old pacer took a starved node for a quiet one.** It counted turns, and a node that waits for a core takes few. So that node saved turns up, seldom rested, and measured no lateness. We saw it in a profile, in which the rest's system call had 0.02%.
The pacer now counts decided entries too. Its interval doubles, so that the phases stay in step, and goes up to 20 ms.

| 27 nodes on four cores, 1,000 a second | latency | the mean node's CPU |
|---|---|--:|
| the old pacer | 77 / 139 | 140 |
| 3 ms | 50 / 112 | 140 |
| ... and rests do not make a link full | 46 / 98 | 140 |
| 6 ms, likewise | 54 / 95 | 123 |
| adapting, to 9 ms on average | 80 / 117 | 105 |

`LinkCredit` had called a link full once its answers took 8 ms, rests included, and a node then gave up its parity. That rule is gone, and an interruption no longer makes a node forget how long it rests.
The table shows little gain from that alone, so **it is not confirmed as the cause** of the [100 ms at turns of 4 ms](cost-of-a-turn.md#why-turns-of-4-ms-take-100-ms).

With 48 nodes on eight cores at 1,500 a second, the adapting pacer had a p99 of 567 and 1,026 ms, and a fixed 1.25 ms had 2,140 and 3,089. Letting controllers gather for longer made no difference there, where it adds about 5 ms.
On 16x16x16 it adds 22 ms or more. Its gain there was not measured by itself.

The interval was at first three times the lateness. On 4,096 nodes a fixed 10 ms then beat it, with 1.9 s against 4.8 at the median machine's p99. It is now six times what exceeds 0.2 ms. [The kernel's account](waiting-for-a-core.md) has since replaced the lateness.
At the peak, 27 nodes on six cores fell behind at every interval from 3 to 12 ms, with four shards or six. A relay then took 0.17 core. A profile of such a relay is flat: copies and SHA-256 lead, with about a sixth each.

A node whose cores are held by jobs is late too, and longer turns do not help it get one. It then pays up to three times its lateness at each hop.

## What the simulator's tests found

Each change of timing moved tests that had passed narrowly. No bound was changed.

| test | cause | mend |
|---|---|---|
| `SlowBlock`, 75.3% against 75 | A slow node got votes at the live rate for 256 entries ahead, each in a packet of its own. | It gets 128, and the rest as its window moves: 77.9%. |
| `Windows`, 1.73 to 1.99 against 2, in three seeds | A storm's lane was widened a loop too late, and that backlog never drained. | Lanes are shared out four times as often: 1.37 to 1.57. Claims from half a lane on gave 1.21 to 1.52, but lanes then never came to rest. |
| a node whose links grow long | With its window full it never took the delay for the path's, and passed by luck. | A second of steady answers drains and times the link. The node ends 0.1 MB behind in place of 1.5. |
| three parents that claim to be ahead | A pull that came before its entry was dropped, which cost a timeout. | It waits for the entry. |
| nodes behind a cut of 10 KB/s | If the spares open early, they fill the first window, and the sentinels' news waits 7 s behind it. | The first window is 48 KiB in place of 64. That only shortens the wait, and a window that has grown still makes it longer. |
| the same test's controller | It timed one unsettled entry at a time, and was `ready` for 5 s whenever that settled, however late. | It notes one each second. |
