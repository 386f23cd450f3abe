# One roll call for arrival and for health

A publisher wants to know who has its message, and an operator who is faulty. Both answers come to a
controller through relays, and two of those may lie.

## Choices

Only the chosen ones were built. The others were ruled out on paper.

- **Signed receipts** need no trees, but the controller would need every node's key, and 4,096
  verifications a round. The trees already give six disjoint paths.
- **A bitmap, merged by OR,** was the first plan, and is unsafe as it stands. A liar is a member of
  all six trees, so it could set any node's bit in all six. Each child must be held to its subtree.
  Giving it a stretch of places does that, and needs no ids on the wire.
- **A question for each message** would need state for each waiter at every node. So there is one
  question, and the report says which seqs the node holds. It is a range and not only the last seq,
  because a node that has skipped a gap is past messages that it never had.
- **Pushing late answers upwards** makes a cascade that needs a rate limit of its own. Instead each
  call gets one answer, and what is late goes with the next.
- **One timeout for all nodes** lets a single paused node, which is in all six trees, time out every
  ancestor at once. Patience grows with the height of the subtree.
- **Blaming whoever is accused most** can be steered by two liars. A node is named only if it is in
  every set of two that explains the evidence. In 4,000 random trials with false accusations, no
  group was without a liar.

## Measured

Real daemons on one shared 32-core machine, with little other traffic. The times are of the whole
command. At 4,096 nodes they measure the machine: a simulated round with 0.2 ms links takes 10 ms,
or 260 ms with a paused node, for 49,200 frames and 10.7 MB in all.

| | 10x10x10 | 16x16x16 |
|---|---|---|
| `publish --wait all`, five runs | 101 to 149 ms | 943 to 1,268 ms |
| the same for all but a paused node, with a liar, three runs | 116 to 150 ms | 813 to 833 ms |
| `check --torus` when all is well, once | 46 ms | 519 ms |
| `torus` found the liar and the paused node, and nothing else | yes | yes |

`bench/peak.toml`, three alternating runs of each. The first pair is with full copies at
`--rate-scale 0.3`, and the second with shards at the full rate.

| | p50, ms | p99, ms | cores a node |
|---|---|---|---|
| before the roll call existed | 7.8, 8.2, 7.8 | 37, 20, 26 | 0.377, 0.391, 0.378 |
| with it, unused | 9.4, 7.6, 7.0 | 25, 20, 27 | 0.386, 0.383, 0.369 |
| unused | 35, 20, 24 | 888, 38, 46 | 0.259, 0.309, 0.308 |
| `check --torus` in a loop | 25, 39, 27 | 72, 165, 73 | 0.306, 0.274, 0.306 |

Unused, it costs nothing that shows. Calling without a break may cost some latency. The machine was
busy with other work, and these runs cannot settle how much. Two earlier tries at that comparison
gave medians from 10 to 166 ms while calling, and from 21 to 36 ms while not.

## A majority for confirmations

At first three versions of a report confirmed that a node had a message. That is enough for two liars. But the independent check played three, and `publish --wait`
[confirmed a paused node](independent-check-runs.md#a-check-that-failed-with-three-liars). Past the budget the system should stall and not give a false answer, so a confirmation now takes four of the six.

| option | |
|---|---|
| A majority of the trees | Chosen. It is one line, and two faults always leave four paths. |
| A MAC on each report, under the key of the [seal MACs](../docs/design/seal-macs.md) | One path would then be enough. But that key follows from the controller's signing key, which these liars had. And those MACs are optional, so a second rule would still be needed. |
| A MAC under a key that the two nodes' own keys give | It would stand against these liars, and confirm more nodes beside an outage than three versions did. It needs a new key on the wire and a longer report. Not built. |

The price is paid beside an outage. These are the healthy nodes of 16x16x16 that have too few unbroken paths to the controller, computed from the trees for 200 random placements of each outage.

| what is off | three versions: mean nodes | placements with any | four versions: mean nodes | placements with any |
|---|--:|--:|--:|--:|
| 3 nodes | 0.0 | 0% | 0.0 | 0.5% |
| 10 nodes | 0.0 | 1% | 3.4 | 32.5% |
| 40 nodes | 11.8 | 78.5% | 107.7 | 100% |
| a bar of 4x2x2 | 0.8 | 9% | 6.7 | 20.5% |
| a block of 4x4x4 | 6.0 | 21% | 33.3 | 37% |
| a ring | 7.2 | 4% | 82.1 | 89% |
| a plane | 890.9 | 88.5% | 890.9 | 88.5% |

So a wait for a count of nodes seldom loses much, although the worst ring hid 2,032. A wait for every live node by name now times out beside most dead rings.
The survey for `torus` and `check` keeps to three versions, because an operator needs it most when much is broken.

## What went wrong

A report was declared as 28 bytes, and its fields come to 29. Honest nodes overran by a byte and got
away with it. The liar's rewritten answers had the wrong length and were refused, so the test that
no two liars can fool the controller passed without one lie being heard. The test that *three* liars
can fool it failed, and showed this. The size is now checked when compiling.

`budget_left` was first made to count recent lies as well as dead links. A fault test that knew its
old meaning failed, so that is unchanged, and the new count is a field of its own.

"No healthy neighbour sends a bad frame" was not quite true. An honest parent may pass on a liar's
larger replacement, which the child's lane then drops. That could have framed the parent, and no
longer counts.

## Timing and bounds

A node answers when all its children whose links are up have. It waits for a child 10 ms for each level
of that child's subtree, or as long as the call says. Nodes further down so give up first, and a paused node costs its trees only its own
subtrees. What comes late is kept, and goes up with the next round. Each report bears the round in
which it was made, so an old one is never taken for a new one.

Nothing is sent again. If a link breaks, the next round mends that. Rounds go on while a client asks,
and all clients share them.

| | |
|---|---|
| unused | no frames, no memory and no timers |
| a round | two frames on each edge of each tree, and one more for each 1,024 reports below it |
| rate | a node takes at most 25 calls a second from one link for one source, and fewer if its answers would pass 1 MB/s. Calls that come faster replace each other, so a liar's flood ends at its neighbours |
| memory | 32 bytes for each node below, freed 5 s after the last call. A node's six subtrees do not overlap, so that is at most 131 KB a source at 4,096 nodes. The caller holds six times that, and an index of 131 KB |
| a message | nothing is kept for one |

The controller takes the newest round that three versions reach, and of those versions the third lowest position. One of the three lowest is true, so two liars cannot make a node look slower than it is.
They can make it look quicker, but only if fewer than three true versions have come.

A late report climbs only one level with each round. So while many are late or missing, the controller doubles the time for each level, up to 80 ms. It shortens that again while rounds take under half of what they may, but not below twice its least round trip to its neighbours.

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### Down and up (`branch`, `clerk`)

The controller sends a **call** down each of its six trees. Each node answers its parent with its own **report**, followed by those of its children's subtrees, by port.
A report's place says whose it is, so a liar can write only the reports of the nodes below it. The controller thus gets six versions of each report, and two liars can alter only two.

- That a node holds a message takes **four** versions, a majority, because a publisher acts on it. So not even three liars can vouch for a node.
- Of a node's health the controller believes what **three** versions say, one more than the budget. That shows more of a damaged torus, but three liars can mislead it.

Answers are not healed as copies are, so past the budget a healthy node may go unheard.

A node waits for a child 10 ms for each level of its subtree. What comes late goes up with the next round. Rounds go on while any client asks.
Each costs two frames on every edge of every tree, and a node takes at most 25 calls a second for one source from one link.

### The report (`report`)

| field | type | |
|---|---|---|
| round | u32 | in which it was made |
| answered | u8 | 1, or 0 for a place that nobody has filled. Towards a client, how many trees spoke |
| stalled | u8 | a bit for each port whose controller has [a stream that cannot go on](../docs/design/readiness.md#what-ready-does-not-say) |
| delivered, held | u64, u32 | of the caller's stream, the disk has `held` messages up to seq `delivered`. A log with gaps has several such ranges. The node reports the one with the seq that the call names, or else the last. Publishers that wait for different seqs take turns at naming theirs |
| state | u8 | ready, catching up, recovering, behind retention, forked |
| manifest | u8 | the low bits of its version |
| stuck | u8 | seconds, for the worst source. A disk that hangs counts as stuck |
| release | u8 | a checksum of its number |
| links down, bad frames | u8, u8 | a bit for each port |
| forged | u8 | the ports on which the caller's stream was outvoted in the last five minutes |
| other forged, other root | u8, u24 | the same for one other controller, and its node. If there is none, and with the trouble 32: the ports with damaged records, and the node itself |
| level | u8 | the highest [level](../docs/guide/upgrades.md) of its release, less one |
| troubles | u8 | bits. 1: it has yet to fetch part of the current state. 2: an `apply` is failing. 4: one is stuck or dead. 8: it has an alarm. 16: it lacks the sentinels' manifest. 128, only if the call names no seq: `held` has 8 bits, below 24 of the wall time of the delivery in units of 100 µs. Towards a client, `held` is then [the latency](../docs/guide/monitoring.md#the-whole-torus) in µs |
| generation | u8 | the low bits of that of its newest entry. A node holds the caller's message only if this is the caller's |

### Positions

Back-pressure asks for a shorter report of 8 bytes: the round, and the low 32 bits of the first seq that the node has not decided.
A node that is further behind on another stream reports its **low watermark** instead: where the caller's stream stood when the quorum had the oldest entry that the node lacks. So all controllers wait together.
The controller takes the third lowest version, so two liars cannot make a node look slower than it is.

Behind a plane that is off, fewer than three trees may reach a node. The call then names the controller's key, and each node puts 16 bits of a [MAC](../docs/design/seal-macs.md) in the upper half of the round. One version with a good MAC is believed.
A node that sends none is waited for only above the declared rate.

### Would anyone stall? (`outage`)

`check --without` follows one entry of each controller through the trees and spares that would remain. It takes out the nodes that never decide, and repeats that until no more stall.

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/monitoring.md), which has the main rules.

### Has it arrived?

`--wait` takes `all`, a count of nodes, or a hostlist: `7` is a count, and `[7]` is node 7. It exits 0 once those nodes have the message on disk. A timeout, by default 30 s, takes nothing back. To wait again, repeat the command with the same `--id`.
Each of these first waits until the message is [settled](../docs/design/quorum.md), as a plain publish does.

### One node: `status`

| activity | |
|---|---|
| idle | the trees know of nothing more. A controller that is dead looks so too; `torus` tells them apart |
| lagging | it is behind, or [may be](../docs/design/readiness.md), because most of its links are down or slow |
| stuck | more trees than the budget speak of a message, and it has been undecided for 2 s; or the node is behind retention. The lines below say why, and what each tree said |

A source is `STALLED` on its controller or that one's neighbours when [the stream cannot go on](../docs/design/readiness.md), through no fault of this node.
Outvoted copies blame some node on that tree's path. Bad frames blame the neighbour, and damaged records the cable or a card.

### Every node: `torus`

| | |
|---|---|
| silent | it does not answer, but is linked: just paused, mute, or beyond too many faults to be heard |
| suspect | one of this group lied. Replace none on this alone |

It also lists dead cables, those that have damaged a record in the last five minutes, stalled streams, and the nodes that lack state, have [an unwell `apply`](../docs/guide/results.md#an-apply-that-is-unwell), or run another manifest or release.
With at most two liars, [a healthy node is never shown as lying](../docs/design/roll-call.md).

### Nagios: `check`

| | CRITICAL | WARNING |
|---|---|---|
| `check` | no answer, a stuck stream, its own stream stalled, a hung disk, an alarm, behind retention, forked, recovering, more faults than the budget, or an `apply` that is stuck or dead | falling behind, catching up, recent forgeries or bad frames, a damaged log, missing state, a topic without [an owner](../docs/guide/standby.md), a small disk, or a failing `apply` |
| `check --without HOSTLIST` | another node would stall | a controller is in the list, or would be left with too few neighbours to restart; too few sentinels would be left for [a quorum](../docs/design/quorum.md); a liar is not yet traced; a node is silent |

The last two work only on a controller. Run `--without` before maintenance. It adds the list to the present faults, and also finds victims that are far from it. OK does not mean that a further fault would be survived.
