# What breaking real daemons found

The protocol had passed the simulator, and the links and the log their own tests. These tests went
for what lies between them, and for the operator's procedures. Three found the system wrong.

## A renumbered controller reused a seq

**The problem.** Recovery counts a neighbour's answer unless its disk was lost. After a renumbering a
controller has neighbours that never staged for it, with sound disks. We suspected this from reading,
and then showed it: ten messages delivered, six new neighbours whose disks ended at five, a wiped
controller. It acknowledged a new message as seq 6.

Options, of which only the last was built:

- *Document "drain first".* Among 4,096 nodes some are always down, and nothing would check it.
- *A new neighbour says that it forgot.* Safe, but that mark is cleared only by a running controller,
  and one with three new neighbours would never run. Most renumberings would end in that deadlock.
- *Sign a closing entry for the old epoch.* A wiped controller must then know that there is one to
  wait for, which is the same problem.
- *`resume_after` in the config.* The config is rewritten anyway, and is the one thing that survives
  a lost disk. It costs one comparison in recovery. It is required from epoch 2 on, so that it cannot
  be forgotten. It can still be given wrong.

## A clean stop did not seal the log

Rot in a log's last write looks like a torn write, and is cut off without owning up to any loss. So
the log follows its last write with an empty one, after a quiet second or when asked to at a stop. The
log's tests asked; the daemon never did. A bit flipped in a message delivered just before SIGTERM was
reported as "torn". On a controller's neighbour that would have been forgetting without saying so.

## A port said that nobody had dialled, when somebody had

With an axis flipped, or a neighbour posing as another, the refusal was shown on the port that the
caller's *key* belongs to. The port that was down as a result said "waiting for node 12 to dial". Now
it names the refusal too.

## Our own mistakes

The first renumbering test made six nodes fall behind by killing them, and expected the other 21 to
deliver. Six is past the budget, and node 7 rightly stalled. The test now lets all 27 deliver, and
puts the six disks back. Later it failed once more: it waited for a quorum, which is five, and then
asserted six links. It now waits for both.

The first run of `bench/memory.toml` at peak failed, with 17,093 messages missing on one node: the
forger itself. It signed one id in 32 with its stolen keys, and since the move to RSA that is 3,125
signatures a second at 0.35 ms each, on its only thread. So it fell behind its neighbours' retention,
and sprayed less than it should: its victims counted 2.56 million bad frames. It now signs one such
entry in eleven and scribbles on the rest, which a victim cannot tell apart before a majority. Then
they counted 2.94 million, and nothing was missing. The largest node used 56 MiB in both runs.

## Searching for the worst three pauses

There are 11 billion placements at 16x16x16, too many to run even a model on. But a node can stall
only if the three lie on three of its own paths, so the search starts from the victims, and meets only
the 58 million placements that stall somebody without healing. It takes seconds, and is checked against
brute force on three small shapes. The worst pocket has five nodes: [the tables](../docs/design/tail-stalls.md).

We expected the healed mean for 29 faults to be a steady 0.027. Two rows of 20,000 trials gave 0.027
and 0.23, because one trial put three faults beside the source. So the tables give the worst case and
the share of placements as well.

## Which test shows which promise

Every test named here runs in `make test`. A word in `code` is a [scenario](../docs/development/lab.md) in
`tests/scenarios`, played on real daemons under load, with every log checked. A word in *italics* is
`tests/cluster/test_WORD.py`, also on real daemons. The [simulator](../docs/development/testing.md) checks the first five
promises in every seed, and a [model](../docs/development/testing.md#the-model) of the [consensus protocol](../docs/design/consensus.md) is
checked exhaustively for a few entries and restarts.

| promise | up to | shown by |
|---|---|---|
| A node delivers only the bytes that the source sent | any number of faults; three if they have the controller's signing key, or [this node's own key](../docs/design/seal-macs.md) | `lie`, `lie-three`, `corrupt`, `forge`; *forgery*; `tests/sim/false_tip_test.cc` |
| Delivered means synced to that node's log | always | the simulator's power cuts; `all-killed` |
| Each source's messages come in order, and no seq has two contents | any crashes and any damage to disks, but see [a controller's memory](../docs/design/fault-model.md#a-controllers-memory) | `controller-wipe`, `controller-rollback`, `rack-wipe`; *restarts* |
| An acknowledged publish is never lost | the same | the same |
| What is acknowledged, or delivered by a healthy node, reaches every healthy node without its controller | the controller, and one more node that has crashed or lies; but see [below](../docs/design/fault-model.md#what-is-not-promised) | *consensus*; `tests/sim/crashed_controller_test.cc`, `tests/sim/late_accept_test.cc` |
| Every healthy node delivers every message; nothing waits for a fault, except at a node whose links are full, where a new one costs [a timeout](../docs/design/flow-control.md) | two at a time | `pause`, `kill`, `lie`, `drop`; `sim --pairs` |
| Past the budget a node may stall. `status` names the message, its age and each tree's vote | any | `beyond-budget`; *forgery* |
| Delivery resumes by itself once the faults are back within the budget | any, within retention; but see [restarts](../docs/design/fault-model.md#when-a-restart-waits) | `cut`, `mute`, `partition`, `lie-three`; *forgery* |
| A [retry with the same id](../docs/guide/publish-ids.md) gets its first seq or *unknown*, and other content under that id is refused, across restarts, lost disks and retention | the controller's last 65,536 plain ids; no limit for `after:` ids; not across a revocation or `forget-ids` | `controller-kill`; *retries*, *restarts*, *clients* |
| No healthy node delivers a topic that its controller may not publish | even if the controller is compromised | *forgery* |
| No two healthy nodes deliver different bytes for one seq of a compromised controller | it, and one more fault at a time; a neighbour on an old or empty disk is one [until it has caught up](../docs/design/consensus.md#an-acceptor-that-restarts-catch_up-peer_poll) | `equivocate`, `equivocate-helped`; `tests/sim/compromised_controller_test.cc` |
| Controllers that flood [starve no other source](../docs/guide/rate-limits.md), and no false claim about where a stream ends keeps a node from `ready`, nor does an unfinished entry | two; the rates must add up to no more than every node's disk, links and cores can take | `flood`; `tests/sim/flood_test.cc` |
| After a [revocation](../docs/guide/runbook.md#revoking-a-compromised-controller), nothing that the old controller left is delivered or blocks the new one | it, and one more liar | *revocation* |
| A compromised controller's [compressed data](../docs/reference/wire-format.md#compression) gives the same bytes on every node, and expands past no bound. A malformed block is delivered as zeros | any | `tests/wire/compression_test.cc`; *compression* |
| A local user publishes only the topics that are [granted](../docs/reference/configuration.md) to it | all but root and the daemon's own user | *rights* |
| A stranger gets no link, and a neighbour none but its own | any | *forgery* |
| A node that comes back says `catching-up` until it has: on an old, empty or rotten disk, inside a block that was down, after a partition. Rot in older segments is found later, by a read or the scrub, and until then the node may say `ready` | two liars | `rollback`, `wipe`, `rot`; *restarts* |
| `get` gives no value that had been replaced 1.25 s before, and denies no key whose publish had been acknowledged. A node is not `ready` without all that was settled 2 s ago | a quorum's budget: two liars and three old disks among the sentinels. [What is not yet settled](../docs/design/readiness.md#what-ready-does-not-say) may not show | `tests/sim/staleness_test.cc`; *readiness*, *state* |
| A controller that is off, also with its neighbours, ring, rack or plane, leaves every other node `ready`, and answering for all keys | three sides of at least 3 | *readiness*; `tests/sim/acknowledged_test.cc` |
| [`publish --wait`](../docs/guide/monitoring.md) reports no healthy node that lacks the message, and hides none that has it | three liars for the first, and two for the second | `tests/cluster/test_arrival.py`, `tests/rollcall/clerk_test.cc` |
| `torus` never shows a healthy node as lying | two liars in five minutes | `tests/cluster/test_monitoring.py` |
| While its disk hangs, a node goes on relaying and answers `status`, and delivers and vouches for nothing new. It is not `ready`, and `check` says why, even if it has nothing to write | a write or sync that hangs, not a read | *hung_disk* |
| A log whose disk is too small [trims itself](../docs/reference/log-format.md#retention), also at a start. A disk that fills all the same, or a failed write, stops the daemon, with advice | | *restarts*, *daemon* |
| A node whose log is removed, moved or replaced stops within about a second, and vouches for nothing written after that | not a segment that is overwritten in place | *vanished_log* |
| Damage to old history never stops live delivery. It is fetched again and checked by hash; what no neighbour keeps becomes a gap that subscribers see | any | `rot`; *old_damage* |
| Behind its neighbours' retention a node stops and says so. It skips only by `toruscast skip-gap` or `skip_gaps`, except that a controller skips in its own stream by itself. Subscribers see the gap | | *restarts*, *daemon* |
| No node trims or skips an acknowledged message before it has [settled](../docs/design/quorum.md#retention), unless its stream goes on without a quorum | two liars | `tests/sim/gap_test.cc`, `tests/restart`, `tests/log/unsettled_test.cc` |
| A node never gives up an entry that a majority of its trees could still supply | two liars | `tests/sim/gap_test.cc` |
| A node that cannot keep up lags on all busy sources alike, and says how long it has left | sources of equal weight | `tests/sim/slow_node_test.cc`; *monitoring* |
| `apply` on a state topic converges on the newest value of each key: at every start, after a gap, and past a value that its program rejects | a key that only one controller publishes | *apply*, *routes* |
| [`get`](../docs/guide/current-state.md) gives a key's newest message as of what the node has delivered, or refuses and says why. It is never altered, rolled back or wrongly absent | as for the first promise | *state*; `tests/state` |
| That state outlives retention, and comes back to a reimaged node, block or controller, also while its controller is dead | the node is `ready`, and honest nodes give it [two witnesses](../docs/guide/current-state.md#witnesses) of the state | *state*; `tests/state` |
| `get` and `apply` hand over only messages that were in a delivered entry of that controller, also on a reimaged node | a compromised controller, and one more liar | `tests/state/witnesses_test.cc` |

| | what happens | shown by |
|---|---|---|
| Tail stalls | At 16x16x16, no rack, ring or plane that is off stalls anybody, thanks to [spare trees](../docs/design/spare-trees.md). With two liars as well, about one case in three million stalls up to 14 nodes. Three pauses stall a node only if all three are its neighbours, or the source's. | [tail-stalls.md](../docs/design/tail-stalls.md); `tests/stalls`; `box-pause`, `box-kill`, `box-partition`; *spares* |
| Tally memory | Each tree of each source has a share of its own. A slow subtree costs nothing, and a forger evicts only its own tree's copies. [All of a node's bounds](../docs/design/memory.md) add up to 50.4 MiB for a relay, and to under 64 on a controller or beside one. Its error log stays small. | `memory`, `spray`; at peak, `bench/memory.toml`, which is not in `make test` |
| Hidden overlap | A swapped cable, two ports to one neighbour, a duplicated id, a flipped or swapped axis, and another shape, cluster, epoch or tree rule get no link. `status` names the [mistake](../docs/reference/links.md#refusals) and the budget left. | *miswiring*; [*renumbering*](../docs/guide/renumbering.md) |

At peak (`tests/cluster/run_scenario.py build/bin/toruscast-lab bench/memory.toml`, one run of commit
2d354ce on a busy 32-core machine), all 183,096 messages reached all 48 logs. The largest node used
45.8 MiB, and no error log reached 16 KiB.

The tests on real daemons kill processes, which loses nothing from the page cache. Lost and torn unsynced writes are tested on the simulated disk.
