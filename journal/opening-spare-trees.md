# When to open the spare trees, and when to close them

## The problem

With its own trees alone, one paused plane of 8x8x8 stalled 320 of the 448 healthy nodes. A model showed that three
[spare families](../docs/design/spare-trees.md) bring every such outage to zero. It left open when they run. Always
would be four times the bytes, and the network is what runs out first at full size.

Figures are from a 32-vCPU AMD VM with logs on tmpfs.

## Simpler designs that we did not build

These were rejected by argument, and not measured.

- **Decide on four neighbours that have decided.** That is bootstrap percolation with a threshold of four. A flat
  front has one such neighbour, so it never moves.
- **Six straight rays in place of trees.** A slab is infinite in four of the six directions.
- **Votes only in the spares, with the bytes fetched apart.** It would make an open spare nearly free, but needs a second
  way to move payloads, with requests, timeouts and its own liars.

So a spare is the same tally and the same relay as the source's own trees, and all that is new is when its lanes are open.

## Opening

We wanted to open only on evidence that no liar can give, such as three copies. But a node at the edge of a slab may
have one copy, so one must be enough, and the timer has to be safe against a liar by itself. It is TCP's
retransmission timer, one for each port: what a liar invents lengthens the timeout of its own tree.

| | what we saw |
|---|---|
| Timers for each source and port (45d9d86) | On an overloaded 12x3x3 with no fault, 1.36 million spare copies, and `wire_ratio` rose from 1.42 to 1.76. Each of 240 timers on a node had to learn by firing, seven times. |
| They also follow the node's mean wait (d3d67ea) | 0.25 million, and 1.46 beside 1.41. Latency was seconds with and without spares, and within the spread. |
| A node with no copy opened everything 200 ms after a child's request (72bc69c) | We added it so that the daemon would reach exactly what the model does. One request then spread over the whole torus: on a quiet source, a liar caused 3,000 spare copies beside 1,296 real ones (simulated). The model showed that no box needs it, so the model took the condition and the timer went (41198c4). |
| Timers that only learn | We knew that they would learn a block that grows slow by degrees, and meant to document it. The independent check met it with a sudden one: a busy moment taught the timers 0.4 s, the slow block kept that up, and five nodes stayed 0.46 s behind for good. A wait of 100 ms now probes the spares once in 4 s. |

## Closing

The hard part is that success hides the outage. Once a few nodes decide by a spare, they heal the source's own trees,
and all looks well. A lease that simply ends would stall the slab again each time.

The way out was an invariant: close only what the last entry did not use. Whatever brought that entry everywhere is
then still open, so closing never causes a stall.

| | spare copies in `bench/rack.toml` |
|---|---|
| Stay open for a second after any use (72bc69c) | 518,000 to 549,000. All three families win a race now and then, so all stay open. |
| A use earns one credit and a miss costs two (45d9d86, and later commits) | 342,000 to 370,000 |

That is still about 0.4 of the source's own copies during the outages. Sending a shard only once on a link, whichever
families want it, is the next thing to try.

## What else we got wrong

- **Idle spares were not free.** We counted their instructions and expected under 1%. The first version cost 3.5% of the
  CPU and 7% of p99 at peak, probably in cache misses. Now an idle spare is not touched at all.
- **Memory.** A fixed share for each of 720 spare lanes would have added 16 to 24 MiB. They now borrow what the own lanes leave
  empty, and the source that holds the most gives it back. The timer's backing off keeps that from thrashing.
- **Readiness.** A slab that delivered by spares would have said `catching-up` for the whole outage. Heads now travel in
  the spares too. We first allowed 8 patches, and the model found outages that need 12 and 17. Counting up to 16, a tick
  at each hop, then kept a part of 12x12x12 that was cut off `ready` for 22 s, where it had been 2 s. Changes of hearsay now go on at once (112b11c).
  We also chose one family by its hearsay alone, and seeds
  10728 and 29108 showed one liar keeping a node from `ready` that way.
- **A liar that closes and reopens its windows** had the same entries sent again from the allowance for catching up, and raised p99
  by 1.2 to 1.4 times. It could do that in the source's own trees before. Repeats now have a small allowance of their own.

## The cost

Commit 28771b8, the median of three runs that alternate with 2edac19, and the worst in brackets.

| `bench/peak.toml` from second 2 | p99 ms | cores a node | `wire_ratio` |
|---|---|---|---|
| before | 32.9 (41.5) | 0.480 (0.520) | 1.582 |
| with spares | 33.8 (41.7) | 0.492 (0.520) | 1.586 |

| `bench/greedy.toml` from second 2 | p99 ms | largest node, MiB |
|---|---|---|
| no liar | 33.0 (39.6) | 33.5 |
| it asks for every spare | 34.0 (45.8) | 33.7 |
| it also reopens them 25 times a second | 33.9 (36.7) | 33.8 |

| `bench/rack.toml`, the other nodes | p99 ms | slowest |
|---|---|---|
| calm | 24.8 (26.2) | 28.7 (30.3) |
| a plane paused | 26.3 (29.3) | 50.0 (52.5) |
| a block killed | 18.9 (19.0) | 20.9 (21.0) |
| a block slowed by 200 ms | 21.8 (22.2) | 23.7 (24.5) |
| the whole run, with the catching up | 24.3 (27.3) | 52.5 (61.2) |

The probe and the quicker hearsay came later. At dae70ab, three more alternating runs gave a p99 at peak of 34.2 (37.2) ms against 33.3 (34.2),
and 0.498 (0.510) cores against 0.497 (0.497). The rack had a p99 of 24.6 (26.5) against 24.5 calm, and a slowest message of 49.7 (58.4).
On the overloaded `bench/deep.toml`, `wire_ratio` was 1.51, where 5244d55 had 1.44.

The rack's figures flatter the spares. Each message wakes 216 processes on 32 cores, so calm latency is mostly the wait for a core, and an
outage frees some. A phase has about 240 messages. At three times the rate (d3d67ea, one run) the outages again had the calm p99, but it
was up to 3.7 times that while the boxes caught up, with most cores busy.

## Later

The node's share of the timeout no longer comes from the mean wait for votes. It follows [measured round trips](round-trips.md).

## The rules as they stand, with their constants

A spare's lanes are closed, and no copy travels in it, until an entry is **overdue**.

1. A node times the copies that come down the source's own trees. If one waits too long for its majority,
   the node opens all its spare lanes, and names that entry to each parent. One copy must be enough: a
   node at the edge of a stalled slab may have no more.
2. A parent that has the entry sends it. One that lacks it opens that one lane to its own parent, and so
   on up the tree. So a request costs six paths in each family, and does not spread.
3. Nodes deeper in the slab have no copy at first. They get one when a neighbour has decided.

The timeout is at least 10 ms and at most 2 s. Within those bounds it is the longer of two figures:

| | |
|---|---|
| for each source and port | Twice the longest recent wait. It doubles when it fires in vain, and halves every 2 s. A liar that invents entries lengthens only the timeout of its own tree. |
| for the node | From two to six [round trips](../docs/design/protocol.md#round-trips-round_trips) for each hop of the torus's diameter, up to 400 ms. It is two while a round trip takes under 1.3 ms, and six from 4 ms on. On an overloaded cluster everything is late, and spares would add to the load. Where one round trip for each hop exceeds 400 ms on most of the node's links, it is that long. |

Whatever the first says, a wait of 100 ms, or of the second figure if that is longer, opens the spares as a **probe**, if that source's have not been tried for 4 s.
An entry that has its votes and lacks only its bytes is left to the [pulls](../docs/design/flow-control.md#pulling-puller-pull_server) for a second.

A family is of use to an entry if its majority came first, and a single lane is if the node passed its copy
on. After a trial of 50 ms, each stays open while it is of use to about two entries in three.

Lanes close only when an entry is decided *without* them. So whatever brought one entry to every node is
still open for the next, and an outage costs one delay, however rarely the source publishes. When the outage
ends, the source's own trees are the shorter way again, and the spares close by themselves.

| | |
|---|---|
| memory | The spares use what the sources' own lanes leave empty of the configured memory, and 512 KiB more. Past that, the source that holds the most closes its spares, and opens them again when its timer next fires. A spare's lanes hold one largest shard until the family has been of use. |
| a liar that asks | Its neighbours send it each entry once in each family. Each lane above it opens for a trial about once in 2 s, and stays open only while it carries copies ahead of the decision. |
| a liar that closes and reopens | What it is sent a second time is limited to 2 MiB a second on each link. |

- A block that grows slow by degrees, or during an overload, is taken for the usual wait. Past 100 ms, or up to 400 where round trips are long, the probe finds it,
  which takes up to 4 s for each layer of the slab. Below that it is waited for, for as long as it lasts. A liar on whose vote a node
  depends during an outage can use the same margin.
- A liar that invents copies makes the nodes below it open their spares about once in 2 s for each source.
  For a source that publishes less often than that, they receive each entry four times.

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### Opening (`spare_trees`, `overdue_timer`)

No copy travels in a spare until an entry is **overdue**, that is, until one of its copies has waited too long for a majority. The node then asks all its parents in the spares for that entry.
A parent that lacks it asks its own parent in that one tree, so a request does not spread.

The timeout is twice the longest recent wait, or two to six [round trips](../docs/design/protocol.md#round-trips-round_trips) for each hop across the torus if that is longer. It lies between 10 ms and 2 s.
On [the bulk path](../docs/design/flow-control.md) the spares bring only votes. A node that keeps up there lets the second figure fall to four round trips in all, and at least 40 ms, as entries are decided in time.
The timer stops while the node waits for its disk, or for the bytes of the entry that is timed. A wait for an earlier entry's bytes does not stop it, so a node does not follow a slow block.
A spare closes only once entries are decided without it. So an outage costs one delay, however rarely the source publishes.

### Bounds

The spares use the memory that the sources' own lanes leave empty, and 512 KiB more. A liar that asks for every spare is sent each entry once in each family.

### Limits

- The [roll call](../docs/design/roll-call.md) has no spares. During an outage, `publish --wait` and `torus` may report nodes as unconfirmed or silent, although they deliver.
- A block that grows slow by degrees is taken for the usual wait, up to 100 ms, or 400 ms where round trips are long.
- A torus with a side below 6 has little room round a box. [Some boxes](../docs/design/tail-stalls.md) stall nodes there.
