# Back-pressure from the whole cluster

These decisions still stand.

A controller used to wait only for its neighbours. With 48 real daemons, links of 20 Mbit/s, eight controllers offering 15 MB/s and 64 MiB of
retention, up to 14 healthy nodes fell past retention within 30 s, with no fault at all. [The design](../docs/back-pressure.md) is described elsewhere.

## How the controller learns the positions

Only the last of these was built.

- **A minimum or a histogram, merged on the way up.** A liar is in all six trees, and two of them can speak for a third of all the places.
- **One report for each node, under its MAC key.** It would be a sixth of the frames. But a site may turn the MACs off, and on the one tree of shortest paths
  two liars beside the controller could silence nearly everybody.
- **The roll call as it was.** Its report takes the whole status to compute, and a round is 11 MB on 4,096 nodes.
- **The roll call with a second question**, whose answer is 8 bytes. It shares the trees, the bounds and the argument about liars.

The roll call's fixed 10 ms for each level did not survive overload. A late report climbs one level a round, so with slow hops every report is many rounds
old. The call now carries that time, and the controller adjusts it.

## The control law

All figures are single runs of the simulator, on 48 nodes that each receive 12.5 MB/s, with the traffic of the overload benchmarks. The p99 is from the acknowledgement to the last node.
The runs last 4 or 5 s. Small socket buffers stand in for links that keep their queues short: `toruscast-lab replay SCENARIO --mbit 100 --rate-scale 1.5 --socket-kib 20`.

| | 131% offered, 4 MiB sockets | 131%, 20 KiB | 397%, 20 KiB | a tenth of the rate, 403%, 4 KiB, 20 s |
|---|---|---|---|---|
| a window of 300 ms and two rounds, released at each report | 52% of the cap, 1.6 s | 78%, 3.0 s | 79%, 1.3 s | 59%, 4.6 s |
| a window of 200 ms that moves on at the node's rate | 65%, 0.7 s | 80%, 1.4 s | 77%, 1.2 s | 58%, 3.8 s |
| the same, with the final rules for the rate and for trials | 62%, 1.1 s | 78%, 0.7 s | 75%, 0.7 s | 60%, 5.2 s |

The plain window fed itself: each report released a burst, the next call queued behind it, and the longer round widened the window.

At a tenth of the rate the delay is still several seconds. There one shard takes 13 ms on the wire, rounds take over half a second, and the eight default guarantees alone are 70% of the goodput.
We have not separated these causes.

With room to spare, the simulated `bench/peak.toml` without its faults had a p99 of 7.0 ms, and `bench/storm.toml` 5.9 ms from a cold start. In the run of real daemons above,
all 48 nodes ended with all 15,051 acknowledged messages, and none was ever behind retention. That machine was far too busy for its timings to mean anything.

## What went wrong

- **Slow start cost a storm 10 ms that it never made up**, since its rate limit is only 7% above what it offers. An existing test caught that. Trials first began with 128 KiB and grew with the
  neighbours' commits. Now they are bounded only by time, and by what may wait for the neighbours.
- **A mean over a second hid the start of a storm**, so a controller with an idle cluster was held back for over 100 ms. A quicker sample now replaces the mean if the node had been nearly up to date.
- **A share of retention with no floor** stalled 3 seeds in 2,000, whose logs keep about 200 KB: one share passes in each round. The floor is 1 MiB.
- **A trial that ran out while the neighbours were paused** left a trickle at the guaranteed rate where clients had been blocked outright. It now begins with a commit.

## Rounds that are longer than the window

Slow hops throttled a cluster that had room. We first saw a p99 of 844 ms against 247 without back-pressure. Once links had credit, we measured it again from a cold start, with
`toruscast-lab replay bench/slow-hops.toml --without-faults --rate-scale 0.25 --hop-us 12000 --duration-s 3`. All figures here are single runs of the simulator.

| | p99 from the publish | never sent, of 2,248 |
|---|--:|--:|
| without back-pressure | 579 ms | 7 |
| a window of 200 ms, and the time of a round learnt from the rounds | 2,159 ms | 840 |
| a window of at least one round, and that time foreseen from the links | 461 ms | 7 |

There were two causes. The larger was the start: the first rounds allowed 10 ms for each level and brought almost no reports, so the trial ran out before any node had shown a rate.
The other was a window much shorter than a round. A controller was then held back in every second round, and the little that it had sent was taken for all that the nodes could do.

The change costs little under overload. With `bench/overload/steady.toml --without-faults --mbit 100 --duration-s 4`, the p99 from the acknowledgement is 537 ms at 127% of the cap, as before,
and 647 ms at 402%, where it was 591. The goodput is 81% and 79%, as before.

These were tried and dropped:

- **Letting a node with little lag keep its earlier rate**, fading over 4 s. It cures the flapping too, but not the start, and the p99 at about 400% rose to 1.0 s. While the neighbours are the bottleneck,
  the bytes wait to be committed, so the other nodes show little lag although they have no time to spare.
- **A trial of two rounds, however long they take.** It cannot tell slow hops from full links. Beside a slow half of 1 MB/s, the controller ended 1.9 MB ahead, where it had been 0.2.
- **The smoothed round trip** rises too slowly to be of use in the first second. **The latest round trip** includes the queues, so an overload lengthened its own trial: with the kept rate as well, the p99 at 402% was 1.7 s.
- **A window of two rounds** let the slowest node of the slow half fall 1.9 MB behind, where its test allows 1.5.

## Not solved: the node that is a little slower

[A backstop](bug-overload-loses-messages.md) has since solved this, at a price.

A node that takes 5% less than the pace-setter falls behind for as long as the overload lasts. To follow it is to follow any liar that claims the same. Three ideas were thought through, and none was built.

- Follow the slowest node down to 85% of the rate at which the others last filled up. Each controller would have to measure that again from time to time, and while it does, it takes the room that the others have left.
- Apply that rule to the total of all sources. Liars could then pick one controller to starve.
- Rest for a tenth of the time while overloaded and some node lags. That bounds what liars gain, but helps only if all controllers rest at once.

A half of the cluster that is slow from the start is followed. In the simulator it delivered only about a fifth of what its links can carry, until links had credit and nodes pulled. Now 17 of its 18 nodes
deliver about 70%. The controller's own neighbour among them delivers 48%, and is not followed.
