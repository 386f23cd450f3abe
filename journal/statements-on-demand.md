# Prompt statements go only where somebody waits

## The problem

Every change of state made every sentinel speak to every node. At the peak a node checked 267 statements a second, and under 50 changes a second about 570. Orders cost 16.
That was about half of what state cost over orders, and 4,096 nodes on 1,024 cores did not hold it. Nearly all of those statements went to nodes on which nobody waited for them.

## The roofline

A node needs one statement of each sentinel a second to stay fresh, with or without state. So the least extra cost is **none** where nobody waits.
A statement costs a node about 80 µs for its signature, 26 µs in the trackers and a share of a wake-up. A round of 16 is thus about 2 ms, and a budget of 0.003 core buys one or two more rounds a second.
No single pace for all nodes can meet that budget and also keep a reader's wait under a quarter of a second.

## The options

| option | verdict |
|---|---|
| A slower pace for all | A trial at four rounds a second still checked 3.4 times as many as orders, and did not hold. Within the budget, each wait of `apply` would be 0.25 to 0.5 s, and it waits for hot keys one after the other. A site with a machine for each node would pay that to save cores that it does not lack. |
| Sentinels that speak in step | Not built. It saves wake-ups but no checks, and a node at the peak wakes anyway. It also lets the node's age swing to 1 s plus the delay, where turns keep it near 0.7 s, so `get` would challenge more. We do the opposite: sentinels go back to taking turns once a stream has begun. |
| Asking only the nearest 11 or 13 | Not built. It would save a fifth to a third of what readers cost, but a reader would lose most of its slack beside slow machines. |
| Batch verification, or tables for the keys | Debian 12 has [no library for it](signatures.md) that we found. At best it halves a cost that had to fall 17-fold. |
| One-time hash signatures under each second's statement | Not built. They would bind the entry, for about 100 hashes and 1 KB. But they are cryptography of our own, and leave the frames and the trackers, which are a third of the cost or more. |
| MACs | A sentinel would need one for each node, and relays could check none. |
| A bare hash chain | It binds no entry, unless keys are released after the delay of the slowest path. That is neither prompt nor safe to forward. |
| A challenge for each waiting reader | It costs a round trip each time, and a second signature. |
| **A subscription to interim statements** | Chosen. The frames for it existed, for enclosures that go missing. |

## The design

- **A lone change** is stated to all nodes at once, as before. A change is lone within a ration of three a second, with a burst of six. The changes that exceed the ration use it up too, so a steady stream has no lone ones. Entries of toruscast's own, such as those of a restart or the manifest, always count as lone.
- **A stream** is stated to all nodes once a second, just as orders are.
- **A node on which a reader waits** subscribes to interim statements, until half a second after the last wait. So does a controller that publishes on a topic with standbys. The wish goes from feeder to feeder up to each sentinel, which signs such statements only while it has a subscriber. Every node on the way checks them.
- **Their pace** is the old one, of 17 to 50 a second, but at most one in each round trip across the torus, up to 250 ms. So a cluster that is late makes fewer.
- **A node asks all its neighbours** only for an entry that it expects promptly, and only after 60 ms, the round trip and that pace. A fixed 60 ms had always passed on a deep torus. A node that lacks entries subscribes to nothing for itself.
- **It begins at level 4.** It needs no new format, but a node of 0.4.0 never asks, and its `apply` would wait up to a second for each value throughout an upgrade.

What counts as settled or fresh has not changed. Only the times at which statements are made and sent have.

## What it gains

These are checks a second at the mean node. The first table is from 32 daemons on four shared cores, with one run each.

| | 0.4.0 | now | the same messages as orders |
|---|--:|--:|--:|
| 60 changes a second | 365 | 16 | 16 |
| 750 a second, without readers | not run | 16 | 16 |
| ... with `get` and `apply` on two nodes each | not run | 98 | |
| ... with `apply` on every node | 263 | 119 | |

On 48 daemons and 32 quiet cores, 60 changes a second now took 0.0708 core a node, and 0.0678 as orders. That one run also had the tables' first savings. The ratio had been 3.3.

The second table is from the tests' rig, on 16x16x16 with hops of 10 ms. Each waiting node waits without a pause. Release 0.4.0 checked 267 at that size.

| nodes that wait | none | one | 1 in 128 | 1 in 32 | 1 in 16 | all |
|---|--:|--:|--:|--:|--:|--:|
| checks a second | 16.0 | 16.5 | 21 | 27 | 35 | 80 |

A reader there waited 300 to 350 ms, of which the pace is up to 250.

On 4,096 daemons with `get` and `apply` on 128 nodes each, the mean node checked 28 a second, at about 175 µs each. That is 0.002 core more than orders.

The trackers then took 1.5% of a node or more, mostly in cache misses and sorting. They now keep the compared fields in arrays, and sort only when more than a quorum have moved on.
In three alternating profiles of 32 daemons with 32 streams, their share of a daemon fell from 2.1, 1.6 and 2.1% to 1.5, 1.5 and 1.6%. The simulator's fingerprint is unchanged.

## What waits

`bench/state-waits` ran 0.4.0 and this code in turn, three times each, on 32 daemons and four cores of a busy machine. Each cell has the three medians, in ms.
The old daemons were short of cores beside the stream, and the new ones have other savings too, so the table shows no more than that nothing has got slower.

| | quiet, before | after | beside 60 changes a second, before | after |
|---|--:|--:|--:|--:|
| publish, then `get` on another node | 21, 19, 23 | 18, 18, 18 | 39, 54, 55 | 14, 11, 25 |
| the same without a pause | 21, 20, 25 | 8, 8, 16 | 56, 60, 59 | 25, 12, 38 |
| a value is installed | 27, 29, 26 | 23, 27, 31 | 40, 70, 53 | 28, 19, 45 |
| an order starts behind a value | 54, 36, 36 | 32, 36, 40 | 68, 121, 80 | 45, 23, 45 |
| a serial publisher | 28, 26, 30 | 7, 6, 8 | 7, 67, 30 | 10, 7, 14 |
| the same with a standby | 30, 28, 30 | 20, 20, 31 | 59, 66, 65 | 59, 60, 57 |
| two takeovers | 143, 180, 175 | 106, 104, 127 | 354, 699, 637 | 171, 119, 213 |
| a change of the manifest | 184, 222, 198 | 182, 207, 211 | 351, 580, 455 | 188, 242, 279 |

With `apply` on every node, the last node started an order behind a value after 209 and 255 ms before, and 234 and 250 ms after, beside the stream.
We did not time fences. They rest on the manifest's statements, which are as prompt as before.

## What it costs

- **Where all nodes wait, a quick torus saves nothing.** Each node then checks 267 statements a second, as before, which is about 0.03 core.
- **On a torus whose round trip is over 60 ms, a waiting reader waits longer,** by up to 190 ms more for the pace. The first reader in half a second also waits for its subscription to reach the sentinels.
- **Beside a stream, `status` shows a settled seq up to a second late,** and a node is only as fresh as it is beside orders. So one whose news is 0.6 s late, with dates as loose, is at the edge of being `ready`.
- **Two liars near a reader** delayed it by at most 129 ms in 600 random placements, where the timeout had been 60. Five lying neighbours can delay it until the news is overdue, at 1.4 s. Its honest neighbour may take that news from the reader, and has no reason to look elsewhere.
- **A liar can subscribe,** and the nodes on its neighbours' paths then check what all nodes used to.

## `get` on a node that is late

With one statement a second, a node's age is its delay, plus the looseness of its dates, plus 0.7 s. Beyond 1.25 s, `get` challenged once, and only the sentinels whose word was too old. The other words then aged while the responses travelled.
It now also challenges those that will be too old after a round trip. These are ten simulated questions each, on 4x4x4 with every link slowed.

| the news is late by about | refused before | after | the longest wait after |
|--:|--:|--:|--:|
| 0.33 s | 0 | 0 | 0.44 s |
| 0.48 s | 1 | 0 | 0.96 s |
| 0.60 s | 9 | 1 | 1.24 s |

A node whose own links take over 0.5 s there and back is still refused part of the time, since those links count as slow.

## What went wrong on the way

- The first version made sentinels take turns after any early statement. That changed the phases under plain orders, and `Starved.ItChecksFewStatementsAndIsSoonFreshAgain` counted 67 checks where it allows 64. We first blamed the length of a starved node's listening, and halving it changed nothing. Only a stream of state now restarts the turns.
- The round trip was first computed from the length of the node's turns. That does not grow when the neighbours are late, so it now comes from the links' pings.
- The first version applied at every level, since old relays carry it. Old readers had been overlooked.

`tests/quorum/demand_test.cc` and `state_stream_test.cc` count the checks under both loads.
