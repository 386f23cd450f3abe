# Windows for 24 hops, and why 27 machines collapsed

## The collapse

**The problem.** With sizes uniform in 2 to 64 KB, 27 machines held at a round trip of 0.8 ms, and built a
backlog at 1.3 and at 4 ms. The busiest controller publishes 26 MB/s there, and sends 265.

We ran `bench/fleet/27.toml` for 10 s on two more hires of 27 shared 8-core VMs, whose speed differs by up to 2x. Their own
round trip was about 2 ms. Each row is one run, with every log checked.

| hire | commit | round trip | msg/s | p50 / p99 ms | the busiest controller's main thread, cores |
|---|---|---|--:|---|--:|
| first | 8d8f8d1, which had collapsed | 2 ms | 3,000 | 28 / 67 | 0.71 |
| | | 4 ms | 3,000 | 24 / 73 | 0.69 |
| | 6361ffc | 2 ms | 3,000 | 32 / **239** | **1.00** |
| | | 4 ms | 3,000 | 74 / 208 | 0.78 |
| second | 8d8f8d1 | 4 ms | 3,000 | 38 / **1,039** | 0.67 |
| | | 2 ms | 4,200 | 49 / **3,043** | 0.78 |
| | stretches, new records, parity on demand, these windows | 2 ms | 3,000 | 34 / 65 | 0.52 |
| | | 4 ms | 3,000 | 37 / 119, and 44 / 88 | 0.45, 0.48 |
| | | 2 ms | 4,200 | 41 / 91 | 0.63 |
| | | 4 ms | 4,200 | 192 / **1,946** | **0.97** |

The last four rows also had an early write of full link queues, which is described below.

**It was not the network.** Plain TCP in the same pattern sent 961 and 732 MB/s from the controller's machine. In the collapsed
runs its sockets had waited for a receiver for under 50 ms in all, and next to nothing was unsent. So a controller still sends each
entry whole to all six neighbours.

**Our first answer was the controller's thread,** after the first hire. That is what held 6361ffc, and what ends today's code at 4,200 msg/s.
But on the second hire 8d8f8d1 collapsed with a third of that thread idle. About a quarter of the messages were late, which is the busiest
controller's share, and they were equally late at every node.

**It was the lane.** At 8d8f8d1 each of 27 sources had an even lane of 152 KiB, and a proposal held its place there until the neighbour had
decided it. That is at most 24 ms of this controller's traffic, for a loop of about five hops and a sync. A hop includes the turns at both
ends, so slow or stolen cores lengthen it as a longer cable does. That is why the hire mattered as much as the round trip. Two runs of
8d8f8d1 changed the lanes and nothing else:

| the busiest controller's p50 / p99, ms | lanes of 152 KiB | of 512 KiB |
|---|---|---|
| real daemons on one machine, only this controller sending, 5 ms added each way | 1,399 / 2,740 | 49 / 106 |
| simulated, all 27 sending, links of 5.5 ms and turns of 2 ms; the others had 30 / 33 in both | 149 / 236 | 30 / 33 |

One thing is unexplained: the original record says that twice the memory did not help at 4 ms. We could not repeat that run on its machines.
[Lanes that follow the load](lanes.md) had removed this limit before we knew that it was the cause.

## The storm

One controller sends 3,000 messages of 64 KiB a second, and 39 others are configured. [docs/design/windows.md](../docs/design/windows.md) has the sums.
All that follows is **simulated**, with `toruscast-lab replay`. To fit in memory, a temporary patch divided all sizes and bounds by 16.
We did not run 16x16x16, which would take too long; 44x3x3 has the same 24 hops.

On 10x3x3, with links of 1 ms and turns of 2 ms, a calm message takes 24 ms. The storm begins amid the peak mix, and lasts 0.3 s.

| | the storm's p50 / p99, ms | the others' p99 |
|---|---|--:|
| 2 MiB unsettled, lanes of up to 512 KiB that double | 191 / 325, and growing | 29 |
| 4 MiB unsettled | 73 / 84 | 29 |
| and lanes of up to 1 MiB | 61 / 84 | 29 |
| **and lanes that grow up to eightfold** | 39 / 58 | 29 |
| and a lap judged after half a lane | 28 / 44, but 29,000 copies in spare trees, not 111 | 29 |

On 44x3x3, for 0.4 s, the 39 others send 150 such messages a second in all:

| link, turn | the storm's p50 / p99 before | after | the others' p99 |
|---|---|---|--:|
| 0.2 ms, 0.5 ms | 15 / 21 | 16 / 20 | 17 |
| 1 ms, 2 ms | | 90 / 100 | 63, as in the calm |
| 2 ms, 0.5 ms | | 70 / 104 | 66 |
| 2 ms, 2 ms | 404 / 656 | 202 / 263 | 90 |

The last row is past what the windows allow. The peak mix there, with links of 1 ms and turns of 2 ms, had a p99 of 63 ms, which is the calm figure.
On 8x8x8 with those delays, the storm had 99 / 109 ms in its first 0.25 s, and the others 35 / 43. Lanes of 2 MiB did not help.

**With links of 1 ms and turns of 2 ms, these larger shapes are just past the limit.** In longer runs the storm's p50 had reached 118 ms after 0.5 s on 44x3x3, and
131 ms after 0.4 s on 8x8x8, so about nine tenths of its rate got through. We did not find which window held it. With links of 0.5 ms and turns of 1 ms, 8x8x8 had
21 / 37 ms, and the others 18 / 21.

**Fewer `Window` frames.** At the peak mix there were 23 for each 100 copies. Reporting at half a lane and not a quarter makes that 14, with
the same p99. In a storm it cost 12 ms at p50, so the widest lanes still report at a quarter.

**A wider window is also a longer queue.** With 4 MiB, a controller that its neighbours hold to 1 MB/s had sealed four seconds of messages, and the
flood scenario failed on that. So the window is 2 MiB while a proposal has waited 100 ms. We first tried the reverse, widening only after a fast lap
(d245086), and a storm then began with a backlog that it could not work off.

**A stall that the wider window exposed.** A new segment repeats the staged entries, and was not committed until the next entry came. If those alone
filled the log's backlog, none could come, and the node decided nothing for any source until the seal a second later. The neighbour of two busy
controllers could have met this before. Such an opening is now committed at once.

**A link's queue limits a turn.** At 256 KiB that was four large entries, or 2,000 a second with turns of 2 ms, so it is now 512 KiB. We also tried
writing a full queue at once, and dropped that when the links got their sending threads, which it would have bypassed.

**On real daemons the storm still backs up,** and the larger queue has not yet gained anything. `bench/storm.toml` on tmpfs had a p99 of 2.3 s with 256 KiB, and
2.1, 2.1 and 2.9 s with 512. In one of those runs the controller's main thread took 0.49 of a core, those of four of its neighbours 0.75 each, and the busiest of
all nodes 0.99. So the cost of an entry at the other nodes comes next. During `bench/storm-others.toml` the others' p99 was 48 and 92 ms with 256 KiB, and 83 with 512,
against 27 in one calm run.

## The sums for each window

| window | size | lasts, in the storm | its loop | so the storm needs |
|---|---|---|---|---|
| a controller's unsettled entries | 4 MiB; but 2 MiB while one has been unsettled for 100 ms, and for two round trips across the torus | 21 ms | propose, accept, certify, the trees between the neighbours, up to three syncs, `Progress`: about nine hops | hops of at most 2.2 ms |
| a lane | up to 1 MiB, of which an eighth may be unreported | 19 to 21 ms | the copy, the wait for the other trees, the `Window`: about five hops | hops of at most 3 ms |
| entries in a window | 256 | 85 ms | either of those | nothing more |
| a link, in one turn | 512 KiB queued, and as much read | 2.7 ms | one turn | turns of at most 2.7 ms at the controller and its neighbours |
| the log's backlog, for one source | 3 MiB | 16 ms | two commits | commits of at most 8 ms |
| the allowances | each decided entry earns three times its cost | | | nothing more |

Those are sums. In the simulator, on 396 and 512 nodes, the storm kept up at hops of up to 1 ms, and about nine tenths of it at hops of 2 ms.
With slower hops the storm's rate falls in proportion, and its publisher waits. The other controllers have windows
of their own, so the storm's full windows do not stop them. They share its links [by their weights](../docs/design/flow-control.md#the-scheduler-link_scheduler).

**Lanes follow the load** (`window_allocator`). With 40 controllers each has 34 KiB for good, and 683 KiB are shared.

- A source's **claim** is what it has lately decided beyond its least share. "Lately" is about the last 2 MiB that all sources have decided, as one lane counts them, so no clock is involved.
  A claim is at most a quarter of that, so that a storm leaves something for a source that is merely busy.
- The shared memory is divided in proportion to the claims, each time that a quarter of those 34 KiB has been decided.
- Narrowing a lane has its undecided copies sent again. So a lane is narrowed only once a third of its shared part is no longer due to it, or when another source lacks a third of its due.

So beside 39 quiet controllers a storm has up to 717 KiB, which lasts 13 to 15 ms and needs hops of at most 2.2 ms. A source that a fault stalls loses its wide lanes, and wins them back as it decides again.
A compromised controller can take shared memory only by having entries decided, and it cannot touch the 34 KiB.

**A `Window` frame** is sent once an eighth of the lane is decided, or 64 entries, and otherwise every 200 ms.

**`Progress`** goes out at once when an entry is committed, and carries the rest of its news along. Otherwise it waits
for eight entries, which is an eighth of the window in the storm.

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### What the windows allow

A window is freed by news from a neighbour, so it limits a stream to its size in each such loop. A node that has decided an entry feeds all its children afresh, so no loop spans the torus,
and the same sizes serve 3 hops and 24. Only two faults beside a controller can stretch its loops round a whole ring.

What counts is the time of one **hop**: the link's delay, the work of a turn, and the wait for the next turn. The hardest load is a storm of 3,000 messages of 64 KiB a second from one controller.

| window | size | the storm needs |
|---|---|---|
| a controller's entries under way | 4 MiB | hops of at most 2.2 ms |
| a lane | up to 1 MiB | hops of at most 3 ms |
| a link, in one turn | 512 KiB | turns of at most 2.7 ms at the controller and its acceptors |
| one source's backlog for the disk | 3 MiB | commits of at most 8 ms |

With slower hops the storm's rate falls in proportion, and its publisher waits. The other controllers have windows of their own.

Lanes follow the load (`window_allocator`). With 40 controllers each has 34 KiB for good, and 683 KiB are shared in proportion to what each has lately had decided.

### Trying other delays

    toruscast-lab replay bench/storm-others.toml --duration-s 0.3 --hop-us 1000 --pace-us 2000

This plays a scenario's traffic on [the simulator](../docs/development/testing.md#rates-and-costs), and gives the time to the last node's disk. [The journal](windows.md) has figures.
