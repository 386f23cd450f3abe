# One controller's storm, and the sources beside it

## The problems

A storm had lost a sixth of its capacity since a9480c5, mostly because a node took six shards until it was congested. And on full links it made the other sources three to four times slower.

The figures here are **single simulated runs**, unless they say otherwise. The machine at hand lost up to half of its CPU time to its host, so no change's own gain in capacity was measured on real daemons.
`bench/storms` measures the whole, and [the results](past-results.md) have that.

## Four shards of a source that storms

A node that decides 4 MiB of one source within 128 ms takes only that source's data shards. It then receives each byte once, and not one and a half times.

That gave a liar a new hold. The wait for a missing shard began anew with each entry, so a liar that let a shard go just before each timeout set the storm's pace. On full links this had limited itself, because the congestion ended.
All entries that have their majorities now share one wait.

A profile also showed that pulled bytes were copied one at a time, which took 3 to 6% of a pulling relay's CPU.

## The sources beside it

Each of 48 nodes may receive 12.5 MB/s. Eight sources send 5 MB/s, and one adds 20. The times are the others' p50 / p99 in ms, in the storm's first half second and after it. Calm is about 11 / 23 in one seed, and 11 / 33 in the other.
Compare only within a table.

| first seed | onset | later | goodput |
|---|--:|--:|--:|
| before | 68 / 98 | 79 / 141 | 79% |
| **rests that no longer grow with the links' queues** | 67 / 98 | 41 / 65 | 79% |
| and a least window of 8 KiB, with an overdraft for quiet flows | 41 / 102 | 29 / 81 | 65% |
| or pulled pieces in only 30% of a window that aims for 1 ms | 68 / 96 | 26 / 738 | 46% |
| or no mark, so that the storm stays on four shards | 68 / 101 | 68 / 108 | 90% |

The last row tempted us to delete pulling. But with 127% offered by eight sources it delivered 63%, against 82%.
Small windows lose goodput mostly because the queues become too short to count as congestion, so that parity comes back.

The onset was the worse part. Back-pressure takes a burst on trust, and up to 4 MiB more were sealed without the mark. All that travelled as shards, in every queue.
The controller now also holds a storm back when its own links have a standing queue.

| second seed, with the short rests | onset | later | goodput | beside two dead nodes: onset | later |
|---|--:|--:|--:|--:|--:|
| none of the following | 54 / 85 | 42 / 60 | 76% | 97 / 152 | 83 / 134 |
| **no wait for a tree that is known to be broken** | | | | 67 / 119 | 48 / 107 |
| **and held back by its own links**, with the overdraft | 37 / 59 | 38 / 65 | 74% | 44 / 99 | 43 / 95 |
| and shards awaited for 20 ms, not 60 | 36 / 58 | 38 / 58 | 72% | 44 / 74 | 43 / 64 |
| or windows from 16 KiB, and congestion from 1 ms of queue | 29 / 47 | 28 / 55 | 70% | 36 / 95 | 29 / 103 |

- **We chose a wait of 35 ms.** With 72% offered beside two dead nodes, the p99 was 537 ms before, and then 173, 120 and 362 with waits of 60, 35 and 20.
- **The last row costs too much elsewhere.** Without any storm, two dead nodes gave a p99 of 71 ms in place of 32, because nodes gave up parity too soon.
- **The overdraft is not kept.** It let a flow that had been idle exceed the window by 32 KiB. By itself it took 59 and 70 ms to 53 and 71, and many quiet flows together could lengthen the queue by half.

In `BesideAStorm`, the rules that we kept took the others' longest wait from 85 to 66 ms, and beside two dead nodes from 161 to 66.
What is left is the least window: 32 KiB on each of several links wait in one node's queue, at every hop.

## Small messages in a pipeline

`publish --jsonl` made one write for each message. A Unix socket holds about 170 writes however small they are, and a busy daemon empties it once a turn. Lines that were read together are now written together.
With the same real daemons, on that starved machine, two alternating pairs of `bench/quorum --only pipelined` gave:

| a second | before | after |
|---|--:|--:|
| orders | 9,870 and 11,332 | 14,312 and 18,405 |
| state | 5,934 and 5,685 | 8,083 and 8,938 |

We did not establish why the quorum had lowered these rates.

## Parity for the sources beside a storm

These and the following are single runs of `bench/storms`' cases on real daemons, [made like these](phased-turns.md). Calm was about 8 / 29.

On full links every source gave up its parity, so beside two faults the quiet ones waited for pulls and timeouts. But a pulled storm takes only what the others leave, so they can afford six shards.

| the others' p50 / p99 in a storm | two runs | goodput with 127% offered, MB/s |
|---|---|--:|
| four shards when congested, as before | 46 / 102, 49 / 114 | 11.1 |
| **six, while pulled sources have a quarter of the bytes** | 35 / 66, 38 / 81 | 10.4 |
| and windows from 16 KiB | 28 / 63, 31 / 99 | 10.4 |
| or one pull at a time | 28 / 64, 32 / 193 | 9.5 |

To win that goodput back, a source that was itself behind within 5 s stays on four shards. Only [the final runs](past-results.md#the-data-path) have that rule, and 10.5 to 11.3 MB/s. With it and the longer turns below, on a busier host, the others had a p99 of 93.

**Six shards always** would have deleted a state, and did as well in a storm. But with 72% offered and no storm, the simulated p99 rose from 75 to 1,231 ms.

## Longer turns on full links

CPU on full links had risen by up to 1.8 times when the pacer stopped following the queues. A hop there waits for milliseconds in a queue anyway. Fixed turns of 2.5 ms took the mean node from 0.20 and 0.23 core to 0.15 and 0.16 in a storm,
with the others at 41 / 71 and 41 / 82. With 127% offered they took it from 0.26 to 0.20, for 2% of the goodput. So a congested node now doubles its interval, once.
It does not while a source sends over 32 MB/s, since the windows then need short hops.

## A storm beside faults is pulled whole

Several runs of `capacity` had a wire ratio of 1.07 to 1.36, and 131 to 195 MB/s. We think that their controller never marked the stream, so the nodes took false shards, healed ones and pulls for the same bytes.
A node that must pull a part of a storm now takes only its votes. In two pairs that gave ratios of 0.99 and 0.98 against 1.03 and 1.08, and no difference in rate: 175 and 186 MB/s against 189 and 178.

**What limits the capacity** seems to be the controller's 4 MiB of unsettled entries, on a machine whose hops are slow for want of cores. In a traced run an entry took 17 ms from its admission to its majority, and 4 MiB at 190 MB/s last 22.

## The others shared the storm's lag

In the last measurements of 0.4.0, the other controllers' p99 beside a storm was 370 to 530 ms, where 0.3.0 had about 80. `BesideAStorm` had not noticed, since its storm is too short to make a node lag by 300 ms.
0.3.0 held the storm back as soon as nodes lagged. With [one backstop](one-backstop.md) they lag by most of a second, and the lag balancer then made every busy source wait for the storm, although the logs were almost empty.

We first suspected the bulk path, the larger windows of long turns, and the longer turns on slow links. Each row is real daemons on `bench/overload/storm.toml`, on a crowded machine.

| | the others' p50 / p99, ms |
|---|--:|
| 0.3.0, one run | 49 / 124 |
| before, two runs | 450 to 489 / 675 to 729 |
| turns that do not grow on slow links, one run | 385 / 597 |
| no balancer, one run | 47 / 211 |
| no wait until a sixteenth of the retention is used, two runs | 49 to 51 / 83 to 91 |
| **nor until the lag is 2 s, whichever comes first,** three runs | 45 to 49 / 80 to 86 |

The rule by retention alone is simpler, but a node with long logs then fell 10 s behind on one source and not at all on another, which two tests of `SlowNode` forbid. A storm that makes nodes lag by over 2 s is still shared.
