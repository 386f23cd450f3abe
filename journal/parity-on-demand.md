# Parity only where it is needed

This design has been replaced by [pulling](flow-control.md).

**The problem.** Six shards carry an entry one and a half times, and 1,024 nodes [fell behind](scale.md) at a rate where
their machines' links seemed to be the limit. Four shards are enough while nothing is wrong.

**Options.**

1. *Close the parity lanes altogether.* That also saves two frames in six. But the spares' timers, the blame for a liar and the
   confirmations of a controller's neighbours all rest on six votes. We kept the votes.
2. *The sender leaves parity out when its link is backed up.* The link is then no longer backed up, so it would swing to and fro, and the sender
   does not know who needs what. Not built.
3. *The receiver asks.* It alone knows that an entry has its majority and cannot be rebuilt. This is what we built, as one flag in the window.

**A request goes all the way up the tree.** Otherwise a parent could supply parity only once it had decided, and beside a dead root
each node would wait for another. It costs two more shards along two paths for each node that asks.

**Parity is given up on evidence, not on trial.** The data trees' copies keep coming, so a node sees them recover while it still has parity. The hold
doubles with each relapse, for a liar that behaves until parity is gone.

**Which trees carry parity** matters. A tree of a long axis may go the long way round it, which on 12x3x3 is eleven hops for one. So the longest axis has the parity.

**A controller's neighbours need no shards at all,** since they have the entry whole. That was worth more than we had guessed.

| `peak.toml` on a 32-vCPU AMD VM, tmpfs | `wire_ratio`, calm | with its two faults |
|---|--:|--:|
| full parity | 1.67 | 1.64 |
| on demand, after 4 ms | 1.38 | 1.36 |
| after 8 ms | 1.23 to 1.29 | 1.34 |
| and the controller's neighbours decline all shards | 1.09 | 1.26 |

The rows but the last are from one to three runs. The calm figure was high at first because a node that waits for a core looks like a fault.

**The price.** A node waits for four particular trees, and not for the first four of six. In one calm run of each, before the last row's change, p99 was 21 ms with full
parity and 26 without, and with the faults the difference was within the noise. CPU fell by only about 2%. So this is for the links' sake, and under 20 MB a second, where they have room,
every node keeps full parity.

**Two bugs that a review found.** The timer began anew at each decision. A data tree that trickled true copies a little faster than
the timeout thus held the whole cluster to its pace, and in the simulator all 78 healthy nodes fell behind. An entry is now timed from when it has its votes. And the
timeout had no ceiling, so after a pause of 20 s it was 10 s. A ceiling of 200 ms was not enough: in seed 4057 one long wait during an
outage still made a node slow to answer the next fault. One wait now counts for no more than the timeout, and their mean halves every 50 ms.

## Healing looked like recovery

With its two faults `peak.toml` still had a ratio of 1.25, and its slowest messages waited for shards. We guessed that nodes kept
relapsing, and logged every timeout of one run. After the first 200 ms of the faults there were only about 30 in six seconds, among 46 nodes and 40 sources.
Most were for an entry with four shards, one of them spoiled.

So few nodes relapsed. Our reading is that most lived on healing: a node above them had parity, decided, and sent the true shard within the timeout.
That costs bytes twice over. The nodes that ask take both parity trees, and the healed shard as well, and a liar's false one before it.

**A node now takes shards from four sound trees.** One parity tree stands in for each broken data tree, whose shards are declined. Timing alone cannot
tell a healed tree from a sound one, and two nodes that each relied on the other's healing would stall. So each copy says whether its tree is broken above, in one byte.

We compared the designs in the simulator, with the traffic and faults of `peak.toml` and turns of 1 ms. In the last column each node also pauses once a second, for 3 ms on average.
The shards are given over the payload, and leave out what controllers send whole.

| simulated, with two faults | shards | p99 | p99 with pauses |
|---|--:|--:|--:|
| full parity | 1.42 | 10.4 ms | 13.5 ms |
| both parity trees on demand (6a8f695) | 1.10 | 11.6 ms | 16.0 ms |
| one stand-in for each broken tree, whose shards are still taken | 1.09 | 10.9 ms | 15.5 ms |
| the same, with those shards declined | 0.91 | 11.0 ms | 15.8 ms |
| and a timeout of 4 ms instead of 8, which we chose | 0.91 | 11.0 ms | 15.0 ms |
| 3 ms | 0.91 | 11.0 ms | 14.6 ms |

What is left of the gap to full parity comes from pauses: with four trees, the nodes below a paused one wait for it, or for the timeout.
A shorter timeout asks for parity more often. Without faults and with the pauses, 8, 4 and 3 ms take 0.88, 0.94 and 0.96 in shards.

On a 32-vCPU AMD EPYC (Zen 5) VM the ratio with the two faults went from 1.25 or 1.26 to between 1.12 and 1.15. The calm ratio rose from 1.09 to 1.14, in one run.
The host was too noisy to show a change in p99: one pair of runs gave 15.6 ms before and 14.8 ms after.

## Overload

Where every hop is slow, a tree that is two hops longer than the others looks broken. The wait for votes does not raise the timeout enough.
On `deep.toml`, which is short of cores, a fixed timeout of 50 ms gave a ratio of 1.19 in place of 1.32, and the same p99.

1. *Ask the pacer* whether the process wakes late, and then wait 50 ms (fdfb4c6). The ratio stayed at 1.34, and this says nothing of full links.
2. *Back off after a request in vain,* much as TCP does after a spurious retransmission. If the missing shards come before the requested ones, the wait was
   shorter than an honest round trip, so a liar cannot stretch it. We kept this. At first one such wait could raise the timeout to 200 ms, and seeds 1470 and 3672 were then too slow
   to answer a fault. Each now at most doubles it, and a silence lowers it.

`deep.toml` still has a ratio of 1.29, against 1.38 before. Presumably the requested shards often do come first there.

## Where the links are the limit

[This command](../bench/README.md#when-the-links-are-the-limit) caps the sum of all links at 16 Gbit/s, on the same VM. Each cell is one run of 6 s, and
the host took up to 12 s of CPU time from the VM during a run.

| p50, p99 in ms, and `wire_ratio` | calm | with two faults |
|---|---|---|
| full parity, which falls behind | 1,769, 3,729, 1.76 | 336, 4,534, 1.71 |
| both parity trees on demand (6a8f695) | not run | 175, 438, 1.33 |
| four sound trees, without backing off (fdfb4c6) | 262, 1,148, 1.36 | 9, 43, 1.16 |
| with backing off (24281b3) | 11, 23, 1.16 | 13, 163, 1.19 |
| the same again | 63, 671, 1.23 | 12, 411, 1.21 |

Without backing off, the calm run collapsed into asking for parity. With it the cluster keeps up, but it still has spells of several hundred milliseconds.

## One source could stretch every timeout

A review from an attacker's side found that the typical wait, which all sources share, is in the hands of any one controller. In the simulator a controller that delayed
three of its links raised the cost of a paused node, for another source, from 6 ms to 210 ms. A second liar then held that source's shards back by 100 ms without ever being
blamed. With lanes of about 50 KiB and 200 messages of 10 KiB a second, the source fell behind by 80 messages a second for as long as the attack lasted.

Three remedies stopped that attack. We compared them in the calm run under the cap above, which either keeps up (a median of about 10 ms) or collapses (150 ms or more).

| the timeout follows | runs that collapsed |
|---|---|
| all sources, as before | 1 of 5 |
| each source alone | 3 of 3 |
| each source alone, with a shared backoff that takes the word of three sources | 4 of 4 |
| all sources, but at most eight times that of the source alone | 1 of 3 |

One source by itself seems to learn of an overload too late, so we kept the last. It limits the attack and does not end it. The runs are too few to show that it costs nothing.

## What is left

- A liar in a data tree can still delay each entry by just under the timeout, without anybody asking for parity. With a compromised controller's help that is 32 ms, which holds a source to one lane in that time.
- Any request in vain that took over 4 ms renews the backoff at its present length. Where a round trip takes longer than that, a liar might keep an overload's backoff alive.
- After a timeout a node takes all six shards for a moment. When many do so at once on nearly full links, that alone can fill them.
- Each source learns of a new fault by itself, so a fault costs one delay for each source.
- The cap was on the sum of the links. We have not capped single links.

## The short timeout hurt the storm

We had cut the timeout from 8 to 4 ms without running `storm.toml`. There the trees differ by more than that, so nodes asked for parity on a machine that was already short of cores. These are three
rounds on a 32-vCPU AMD EPYC (family 25) VM, the first of them on a very busy host.

| shortest timeout | p99, ms | `wire_ratio` |
|---|---|--:|
| 4 ms | 2,569, 924, 448 | 1.20 |
| 16 ms | 2,791, 394, 189 | 1.00 |
| 100 ms | 1,107, 346, 270 | 1.00 |
| 914da7b, which had 8 ms | 828, 1,028, 303 | 1.13 |

A source whose entries are nearly all full now gets 16 ms. A cache that is 6 MiB larger helped in two rounds and hurt in the third, and the bound on memory has no room for it.

## Later

The estimate from waits for votes, its backing off and the 16 ms for storms have all gone. The timeout now follows [measured round trips](round-trips.md).
