# Machines that fail at the peak

The run [0.4-outages](../bench/fleet/reports/0.4-outages.json) left three questions: whether a node had shown messages that it had not logged, why emptied nodes skipped so often, and why the median machine's p99 was 860 ms.

## Shown but not logged

Node 3506 had come back with an empty disk, and the lab did not find the last message of source 0 that its subscriber had been shown. That log was not kept.

A node that leaps leaves a hole, and gives it up if the neighbours have trimmed it meanwhile. Its subscribers then go past the hole. The log records that only if the hole lengthens a skip, so that a start tries again.
The lab's reader opened the log afresh, met the hole as an open one, and waited there, as any reader does. `toruscast log dump` gives holes up first, and the lab's reader did not.

`LogWithAGivenUpHole` builds such a log. With the old reader it gives the same charge, `shown_but_not_logged` for the last seq. After a power cut and a restart the log has every message that was shown, and `log dump` lists them all.
So this explains the charge without a loss, though we cannot prove that it is what happened on that node.

Reading past holes would have weakened the check, which only compared where a stream ends. It now charges any message that was shown and lies in a hole or a skip of the log, and retention no longer excuses a hole at a log's start.

## The 860 ms were not the failures

The report says so by itself. The answers of source 0 had a p99 of 1,215 ms, and those of 37 of the other 39 sources at most 361. An order was on its *first* node after 633 ms at the p99, and on half of the machines 140 ms later.
Source 0 sends a quarter of the orders, and its machine had lost three cores. With a liar and a paused node beside it, it also needs the one good neighbour on that same machine for every entry.

So the report now has `failures`, which sets the waits during the outages against the calm of the same run. Its `spreading_ms` begins at the first node, and so leaves a starved controller out.

## What a failing machine does cost

The stand-in is the simulator with 12x12x8 nodes in machines of 4x4x2, turns of 10 ms, 2 ms between machines, and seven dead nodes. It is in [a patch](patches/outage-stand-in.patch).
A machine that lay off the controllers' axes cost nothing that we could measure, whether it was paused, lost its power or was emptied. So the table has four controllers whose axes lead through the machine, which is paused for 1.5 s.
The figures are the healthy nodes' waits in ms, from single runs. *Noise* stops each machine now and then, a quarter of them for 20 ms on average and about seven times a second.

| | calm p99 | while it fails: p99 / longest | the same with noise: calm; p99 / longest | frames while calm, with noise |
|---|--:|--:|--:|--:|
| before | 130 | 300 / 630 | 175; 305 / 660 | 5.19 million |
| only: a request for a spare climbs without losing a turn at each hop | 130 | 295 / 650 | | |
| only: the spares' timeout may fall to three round trips | 130 | 150 / 305 | | |
| both | 130 | 150 / 265 | 170; 185 / 290 | 5.30 million |
| both, with six round trips | 130 | 155 / 325 | 175; 185 / 295 | 5.16 million |

**The time went into one wait for the spares.** A machine on a controller's axis takes three trees from a slab of nodes. Their timeout was at least six round trips for each hop across the torus, which on long turns is always the limit of 400 ms.
That was chosen when a spare brought four and a half times the bytes. On the bulk path it brings only votes, so the timers may now fall to what they have learned, twice the node's own usual wait. We took four round trips as the least, between the two that we tried.
They fall only as entries are decided in time. Otherwise a quiet source would forget its usual wait, and open the spares for every entry.

We did not build a notice that runs down the trees from a dead or silent machine. A node that decides heals the trees below it, so the notice would have to be taken back again, and it crosses the torus no faster than the entry.

**What is left is a paused supplier.** The nodes in the machine's shadow have their votes, and wait for the bytes until a neighbour beside them has decided and a trial has run out. That source's longest wait was 325 ms before and 255 after. We left it.

### What the shorter timeout costs

On the same 128 machines, in one run each at the peak, da83f2fd sent 14.3 million copies on spares and de73b5bb 5.9 million. The median machine's p99 was 291 and 334 ms. With failing machines da83f2fd sent 18 million, so the 37 million of bc9ebe6c did not come back.

To find the cause, [switches](patches/spare-switches.patch) took each rule out of the stand-in. It had 12x6x4 nodes with noise, and one machine so slow for 10 s that it fell about 6 s behind. Each cell has seed 1, and then seed 2 if that was run. Counts are in thousands.

| | spare copies to healthy nodes | to the slow machine | all frames | the healthy nodes' p99, ms |
|---|--:|--:|--:|--:|
| **both changes, as released** | 64; 51 | 26; 23 | 1,782; 1,797 | 270; 180 |
| neither change, as in de73b5bb | 30; 28 | 11; 11 | 1,709; 1,756 | 465; 400 |
| only the shorter timeout | 65 | 21 | 1,786 | 275 |
| only the request that loses no turn | 45 | 25 | 1,719 | 440 |
| eight round trips in place of four | 37 | 17 | 1,719 | 265 |
| a node that is behind opens no spare, for itself or for a child | 82; 48 | 19; 18 | 1,837; 1,805 | 275; 180 |

**The two changes double the spares, which adds 2 to 4% to all frames, and they about halve the p99.** So they stay. Most of those copies go to healthy nodes that go round the slow machine.
We had suspected that a node which is behind makes work for others. Forbidding it the spares saved nothing in all, so we found no such loop. It does get about half of its votes on spares, and still most of those when it opens none. We infer that these lanes were opened before it knew that it was behind.
Eight round trips did as well as four here, and on 12x8x6 nodes too. We did not change that figure, since the runs at full size have proven four, and the spares are a small part of the frames.

The request gains its turn by giving the timer a time in the future. The timer keeps that time, so its decay runs backwards once, and the timeout can pass its upper bound of 2 s. By arithmetic that adds 0.2% where a round trip takes 10 ms, and 19% at the longest of 1 s.
A patch passed the lead apart from the time, and the table's runs had it. It [came into the product later](bugs/timer-fired-early.md). With it, the case of `StormBesideSlowLiars` that pulls delivered 412 messages beside liars that wait 35 ms, and needs 432. We infer that this rate varies widely with small changes of timing, and have not found out why.

## Emptied nodes

The 32 emptied nodes skipped 5,303 times, which is four times for each source. Their gaps were hardly wider than they had to be: 21.6 s of the load, where by arithmetic the logs kept about 24 of the first 44 s.
The simulator did the same only once the logs were trimmed at different times, and the block's links were capped to stand for a busy machine. There were two causes.

**A node began at the very floor.** It needs four trees for its first entry, some of which lead through nodes that are skipping too. By then the next trim had come, and each node's skip drew its neighbours after it.
We tried a margin, which is **not in the product**: a neighbour whose log is being trimmed steadily leaves its oldest 6 s, and at most a quarter, out of what it offers to such a node. The margin is the honest neighbour's word. One that the node added by itself would let two liars widen a gap.

| 32 nodes and three sources; single runs | links | skips | gaps | entries absent from a stream | ready after, s |
|---|---|--:|--:|--:|--:|
| before | 6 times the load | 324 | 117 | 93 | 5.4 |
| a margin, rounded to a power of two, and no spares meanwhile | | 119 | 97 | 105 | 4.9 |
| the same, and a leap after 100 ms in place of 1 s | | 103 | 96 | 103 | 5.9 |
| no spares meanwhile, and no margin | 3 times the load | 453 | 195 | 98 | over 6 |
| **a margin** | | 125 | 107 | 109 | over 6 |
| a margin, rounded | | 116 | 114 | 107 | over 6 |

The torus was 8x6x4 for the first three rows, and 8x8x4 for the rest. One gap for each stream would be 96. The rounding gained nothing clear. The early leap made the nodes fill their holes from six neighbours at once. One liar could have kept the spares shut with a false floor. So we went on with the plain margin.
Taking the bulk path for the first entry after a gap gained nothing either.

**A slow node never reached a vote.** With the margin, some nodes still stood for 3.5 s at one entry. They took a vote for every sixteenth entry, and their own slow link made each supplier fail its trial before sixteen had come. Each change of supplier dropped the unproven run.
The run now stays. It was dropped so that nobody is blamed for another's entries, but only a session of decided entries leads to blame, and such a session still begins afresh.

In another simulation, 18 emptied nodes returned on links of three times the load. After 10 s, 10 of them had caught up behind one gap with the margin alone, 7 with the kept run alone, and all 18 with both. Such a node still changes its supplier three times a second.
Those runs predate the change that makes a node cheaper as it falls behind. After it, a block that was 7 s behind on such links, with no trims, caught up as soon without the kept run as with it.

## On real daemons

`bench/failing-machines.toml` has 512 daemons on turns of 10 ms, and 1,500 orders a second from 40 controllers. One block of 32 is paused, one is killed and one is emptied. It ran on one quiet machine of 32 cores, with the logs on tmpfs.
The runs alternated between 32d0a27c, which had the margin, and the same commit without the changes above, three times each. The table gives the range of each figure. Every promise held in all six.

| | without | with |
|---|--:|--:|
| p99 to the last healthy node while calm, ms | 296 to 331 | 295 to 303 |
| the same while blocks fail and return | 563 to 579 | 355 to 369 |
| their ratio | 1.74 to 1.96 | **1.18 to 1.22** |
| that ratio for all nodes' waits together | 1.13 to 1.17 | 1.12 to 1.15 |
| gaps on the emptied nodes, which have 1,280 streams | 2,259 to 2,462 | **1,280** |
| their skips | 3,166 to 4,130 | 1,466 to 1,502 |
| the youngest message that they gave up, s | 13.3 to 13.4 | 10.4 to 10.5 |
| the last of them had caught up after, s | 3.3 to 3.9 | 2.7 to 2.9 |
| cores a node | 0.049 to 0.051 | 0.049 to 0.050 |

So the margin costs an emptied node about 3 s of its oldest history here. These runs have no disk, no network and no starved machine, and they do not show what each change gains alone.

## The margin was taken back

The independent check then found that it broke promise D7 in 5 of 27 cases: a node had skipped about 100 messages that four neighbours still kept. That is what a margin does, and we had loosened the simulator's check for it without looking at the promises.
A margin only for a node that has been overtaken once would break the promise less often, and no less. So it is now [a patch](patches/skip-margin.patch), and an emptied node beside short logs may again have several gaps for a source.
The gains above in gaps, skips and the time to catch up are probably mostly the margin's. We have not measured real daemons without it.

A way that keeps the promise is for the neighbours to put their trims off while such a node begins. They do that only within a share for each source, which on these short logs is about a second of the busiest.
