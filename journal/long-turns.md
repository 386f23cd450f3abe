# What follows the length of a turn

**The problem.** On 128 shared machines most nodes lack cores and take turns of 10 ms. But several rules were made for turns of 1.25 ms, or applied only once the pacer had found a shortage by itself.
A site that set `pace_us = 10000` got a commit in every turn, and no protection from overload. A node with idle cores sent eight packets to a starved neighbour for each that it read.

The local figures are from a 32-vCPU Zen 5 VM that was busy with compilers. Changes of CPU with a standard error come from variants that [took turns within one run](cheaper-turns.md#in-the-daemon).

## What we kept

| change | by itself |
|---|---|
| **A `Pong` tells of long turns, and the neighbour writes once before each.** It is an extension, so 0.3.0 passes over it. A liar delays only what is sent to itself. | With 9 quick nodes among 18 slow ones, the mean node sent 1,580 to 1,710 segments a second in place of 1,980 to 2,120, in three pairs. The newer build also sealed less often, so the CPU and the waits of those runs say nothing of this change. |
| **A link's window excuses two turns of either end.** It used to excuse only this node's, and only during a shortage. | Shown only by a unit test. A shrunken window holds 32 KiB, which is about one long turn of the peak. |
| **A deep torus takes 10 ms turns once waits for a core pass 0.4 ms,** in place of 0.6. It comes back by halves, 0.4 s apart. A machine used to stay full at 2.5 ms, and to drop from 10 ms to 1.25 at once. | Not measured alone. With the two rows above and larger entries, 54 nodes on three cores went from 224 / 364 to 154 / 316 ms, in one pair. |
| **Commits follow the interval,** whoever chose it. A deep torus leaves out one, and turns of 10 ms leave out another. | [Measured before](holding-the-peak.md#the-trials-on-1024-nodes): 7% of the CPU. |
| **The end of a commit wakes nobody** on a deep torus with long turns, unless a controller waits for it. A delivery then comes up to a turn later. | -6.5 ± 2.6% of a relay's CPU, on a real disk. |
| **`pace_us` is the shortest interval,** and a node that lacks cores still doubles it up to 20 ms. | With 54 nodes on three cores, the worst second's p99 was 594, 624 and 711 ms in place of 749, 1,030 and 1,158. The median of the later seconds was up to 100 ms longer. A site can no longer pin the interval. |
| **Plain relays with long turns ask for a time slice of a tenth of the interval.** Controllers and their neighbours keep 0.2 ms, so the kernel runs them first. | With 54 nodes on three full cores, the p50 to the first disk went from 1,157 to 135, 1,946 to 694, 650 to **2,594,** 409 to 186, and 126 to 97 ms. That is four pairs of five, on a host whose load changed greatly. CPU did not fall. |

A relay's slice stays below the kernel's usual one. By reading, it would otherwise wait behind jobs, take that for a shortage, and never return to short turns. It needs Linux 6.12.

The simulator has the windows and the `Pong`. It does not hold links back, since to the protocol that is only a slower link.

## A full turn halves the next rest

With `pace_us = 10000`, one controller's flood stopped at 52 MB/s, where 0.3.0 took over 80. A link carries 512 KiB in a turn, and the bulk path takes a source over one link, where shards had used six.

A node that has decided 448 KiB in one long turn now takes its next turn after half the interval, unless it lacks cores. Only decided entries count, so a lying neighbour cannot shorten the turns. The peak of real orders brings about 70 KB in such a turn.
We did not enlarge the queue, since memory has no slack. Writing a link twice in a turn would also need a larger share for reading it.

These are three alternating runs of 27 daemons on a quiet machine, with messages of 64 KiB. Every log was checked.

| | 0.3.0 | without the rule | with it |
|---|--:|--:|--:|
| MB/s, with about 61 on offer | 61.1, 60.3, 61.0 | 52.4, 52.0, 52.3 | 61.3, 61.1, 61.3 |
| ... p50 to the last node, ms | 43, 43, 43 | 584, 650, 626 | 57, 55, 53 |
| ... cores a node | 0.22 to 0.23 | 0.19 | 0.22 to 0.23 |
| MB/s, with about 100 on offer | 86.7, 87.7, 83.9 | | 83.2, 83.9, 85.6 |

In the same runs, 5 s of the main job on the default pace had a p99 of 10.5, 9.3 and 17.0 ms, on 0.37 to 0.38 core. The host was busy during the third. That build also had an early form of [the rule for full links](bugs/slow-links-half-used.md#a-node-that-lacks-only-bandwidth), which could not act on the default pace.

## What gained nothing

At 10 ms turns a relay handled 3,190 windows, 1,610 extents and 540 pings a second, beside 5,350 copies. **We expected those to matter, and they do not:** they ride in packets that go anyway.
[The patch](patches/cheaper-turns.patch) has the switches. These runs had 80 nodes with 40 controllers, at half of the peak.

| | change of a relay's CPU, % |
|---|--:|
| no extent at a tick for a child that keeps up | +1.0 ± 2.9 |
| ... and no window at a tick either | -1.2 ± 2.5 |
| no prompt windows, which save an eighth of the bytes between machines | -2.3 ± 1.7 |
| a time slice of 3 ms on all nodes | -0.6 ± 2.3 |

So ticks stay at 200 ms, which readiness and gaps rely on. Pings already follow the round trip.

We also let proposals break the rest of a starved node. The p50 to the first disk went from 1,157 to 1,236 ms, and with the new slices from 135 to 204. Those are single pairs, and gave no reason to keep it.

## Why a hop took 11 ms on 4,096 nodes

Alternating turns of 10 ms should give 5. The sampled nodes' round trips, by tenths, were 10, 10, 11, 11, 12, 13, 16, 23, 34 and 164 ms. So the phases work on most machines, and half of the *mean* is about 11.
We infer that the bulk path pays that mean, since a node waits for one supplier, and the chain of suppliers crosses slow machines that the votes go round.

Machines with idle cores kept their short turns there, at 0.1 core a node and five times the disk writes. They could follow their neighbours' pace. But a rule that liars cannot steer needs three slow neighbours, and would then spread and hold itself up for good. We did not build it.

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/pace.md), which has the main rules.

### Choosing between a short wait and little CPU

Each commit writes whole blocks of 4 KiB, so long turns also write less. To get a disk's wear a day, multiply the bytes that you publish by the benchmark's `log_ratio`.

### When a node lacks cores

A node that waits for a core doubles its interval, up to 20 ms, or 80 ms while it is behind. On a torus of ten hops or more it goes to 10 ms at once. It stays there until it has had no unusual wait for 10 s, and then comes back by halves.
A node whose links are full takes turns of at least 2.5 ms. With `pace_us = 0` a node never rests, whatever that costs.

Neighbours need not have the same interval. A node writes to one with longer turns once, shortly before each of them.

## A wide socket made small orders slow

The C++ client widens a socket that has been full. For orders of 100 bytes, sent one by one, that took the time of each from about 12 µs to 82–120, against 0.3.0's daemon too. We first suspected the client's wait for room, and then back-pressure.
A profile put the time in the daemon's peek for passed descriptors. Linux walks the whole queue for a peek, however little is asked for, and the daemon reads small requests 512 bytes at a time.
So only a write of 1 KiB or more now widens the socket, and two runs gave 11.5 and 13.9 µs. A client that has sent both sizes is as slow as before. To cure that the daemon would have to read further ahead, which costs memory for each client.
