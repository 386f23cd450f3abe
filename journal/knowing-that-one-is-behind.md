# Knowing that one is behind

This still stands.

## Slow links

A review capped one node's cables at 2 Mbit/s. The node said `ready`, with a lag of 0, while `get` returned a policy that had been
replaced 4 to 7 s before. News of the head waits in the same queue as the copies, so the node always held all that it had heard of.

| option | |
|---|---|
| Date the head by the controller's clock | It needs synchronised clocks, and a dead controller would make every node unready. |
| A lease that each source renews down its trees | It is the only exact bound. But 40 sources would wake every idle node over a hundred times a second. |
| Count a link with a slow ping as down | It misses many hops that are each a little slow, and a node would no longer hear its parents' floors. |
| Add a link's delay to the hearsay | It needs no new field. But hearsay travels at once and chooses the family, so an overloaded cluster would chatter. |
| Add up the delays along each tree, beside the hearsay | Chosen. A liar taints only its own tree, and a healthy link adds nothing, so it causes no frames. |

Only the last was built. These are the most that a node was behind while it said `ready`, in simulated time
(`sim_test --gtest_filter='Stale*' --gtest_output=xml`):

| | ms |
|---|---|
| one node's links carry a third of the traffic | 760 |
| the same, but two of its neighbours lie over quick links | 1,000 |
| 99 of 144 nodes are behind such a cut | 1,360 |
| the nodes at that cut get no copies, and the links are idle | 1,000 |
| every link of the long axis gains 400 ms | 1,000 |
| the disk hangs | 960 |

With real daemons, the review's node answered with a value that was 0.4 s old one second after the cap, and refused from the next look on.

**What went wrong on the way.**

- The delay was at first the longer of the last round trip and the wait for the next. A queue that grows makes each round trip
  a multiple of the one before, so the first and the third case gave 1,560 and 2,320 ms. On a slow link the two now add up.
- A head waits for a tick at each hop, so a node that lagged at first added a tick to the delay. With 96 of 512 nodes dead, a node
  that had every entry was then unready for good, because its trees led through nodes that had stalled. Such news is now passed on at once instead.
- Pings for the delay at first fed the estimate of the round trip. They no longer do, so the timeouts are as they were.
- A neighbour that had swallowed one ping stayed slow until its link was reset. An unanswered ping is now repeated.

## Idle links

At first idle links were not pinged, to keep an idle cluster quiet, and only a missed heartbeat made one count as slow. A node then learnt of new latency
when the first copy reached it, so the error grew with the delay and the distance, however long ago the links had slowed. Each idle link is now pinged once a second.
An unanswered ping also shows a silent link, so the protocol no longer watches the heartbeats.

This is the most that a node was behind while it said `ready`, in ms of simulated time, when every link along the long axis of 16x3x3 gained a delay.

| delay of each link | without idle pings | with them, if traffic begins at once | if it begins a second later |
|---|--:|--:|--:|
| 200 ms | 1,560 | 1,280 | 440 |
| 400 ms | 3,160 | 1,440 | 480 |
| 900 ms | 6,960, which was the whole run | 1,720 | 800 |

What remains is the wait for the next ping, and then for its answer. Only more pings would shorten that. The third case of the first table went from 1,360 to 1,520 ms with this change.

The pings cost CPU. On an idle 4x4x3 with 40 controllers, a node went from 0.0010 core to 0.0017, against a target of 0.002. Those are medians of three runs of 15 s on a
32-vCPU AMD EPYC VM, and the highest were 0.0011 and 0.0018. So there is no room to ping more often.

## A disk that hangs

Lag was counted in decided entries, and a node goes on deciding until its backlog of 4.5 MiB is full. Under light traffic a hung disk
therefore read as `ready`. The node now times its oldest write that is not durable. An idle node has none, so it rewrites one block of
a file of its own every 5 s. An empty commit would have been less code, but would grow the log, and in the end push history out of it.

Missing state was first reported to the roll call as `catching-up`. But a lagging node counts as out of the trees, so `check --torus` called
the controller cut off. It has a field of its own.
