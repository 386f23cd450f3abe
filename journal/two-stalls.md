# Two stalls in 60,000 seeds

These decisions still stand.

At a9480c5 the seeds 8122552 and 8129776 stalled. Neither delivered a wrong value, and their causes are unrelated.
Each fix changes its seed's story before the stall, so a pass alone would prove nothing. We therefore also ran each seed with
its fix switched on only after the last fault had begun or ended. The traces were then the same up to the stall, and both passed.

## A timeout that outlasted its cause

In seed 8122552 a new message took over 100 ms beside one paused node and one liar. One node had four votes and three shards,
and waited for the parity timeout before it asked for a fourth. Its links had been slow a little earlier. Its last pings had taken 0.7 ms,
but its estimate was still 50 ms, so the timeout was at its limit of 200 ms. An estimate falls by a sixteenth with each ping, pings are due only
while entries flow, and estimates are forgotten only after a second without pings. For that second, nothing could correct it.
[Earlier estimators](parity-on-demand.md) failed in the same way, in the seeds 1470, 3672 and 4057.

Only the last of these options was built.

1. *Ask for parity at once when a tree's vote is false.* That would pass this seed, but two silent faults stall a node just as long.
2. *Lower the longest timeout.* Crowded machines [need the long one](round-trips.md).
3. *Forget the estimates sooner.* An overloaded node also has short lulls, and would lose its estimates when it needs them most.
4. *Measure again while waiting.* A node that has waited 20 ms for shards, with no entries flowing, pings anyway and takes the answers
   as they are. If the links are still slow, so are the answers. While entries flow nothing changes.

With the last, the node in that seed decided 42 ms after its fourth vote, in simulated time. `RoundTrip.IsMeasuredAgainByANodeThatWaitsForShards`
has the script, in which nine nodes took over 100 ms before the fix. An estimate still falls slowly while entries flow, so a fault that
comes just after an overload can still cost one long timeout.

## A controller that waited for itself

Seed 8129776 is a ring of four with very short retention, and had no fault left. One neighbour of a controller had decided entry 7, and
had trimmed all before it. The other had only staged entry 7, and had no certificate for it. The controller had skipped to entry 7, and
had fetched the entries 7 to 9 from both. But it adopted only a chain that followed an entry in its own log, so after a skip it waited for a majority to bring it one.
That took the second neighbour's vote, which took a certificate, which took the controller.

It looked at first like the known limit of retention, which the simulator calls *stranded*. The simulator had not excused it only because the entries
held no messages. But nothing was lost here: every entry that anybody needed was at hand. So we left the simulator alone.

The [argument for safety](../docs/design/consensus.md#why-it-is-safe) does not use the controller's log. It needs only a chain that is at least as good as the last entry of each of five neighbours.
So after a gap the controller now adopts the best chain that reaches down to the gap. Two things had relied on the old rule:

- A neighbour whose last entry lay below the controller's next was taken to be no better than the controller's own log. After a gap that
  does not hold, and a liar could have offered a longer chain of an incarnation that had lost. Such a neighbour's entry is now ranked too.
- The controller continued its [table of state](current-state.md) from the one that it held. After a gap that table is out of date, although it still
  matches its own stamp. The controller now repeats the chain's last stamp until it has the state back.

`tests/sim/recovery_after_gap_test.cc` and `Notary.BuildsNoTableOnATailThatFollowsAGap` have the scripts.

## What fresh seeds then found

With both fixes, two of the seeds 9,000,000 to 9,019,999 failed, and both fail at a9480c5 too. Seed 9014969 has the cause of seed 3025: old copies of two repaired liars
confirmed a compromised controller's entry.

In seed 9009787 a node on a torus with three links said `ready` with an empty log. A node patches a dead tree with its own idea of where the stream ends. That was the
head that more trees claim than may lie, which is a lower bound. But the child takes it for an upper bound. With one tree dead, one that
claimed an empty stream after a rollback, and one that claimed 16 entries, the patch claimed an empty stream too, and so the false claim counted twice. With six links it takes two liars and two dead trees.

We could have patched with the upper bound, but then liars beside an outage could spread a head that is too high, and keep nodes from `ready`. So a node that has not caught up now
leaves the tree unpatched, unless a majority bear its head out. The seed's trace is the same up to the false patch. With this, the seeds 9,020,000 to 9,033,999 all passed.
