# Back-pressure from the whole cluster

These decisions still stand.

A controller used to wait only for its neighbours. With 48 real daemons, links of 20 Mbit/s, eight controllers offering 15 MB/s and 64 MiB of
retention, up to 14 healthy nodes fell past retention within 30 s, with no fault at all. [The design](../docs/design/back-pressure.md) is described elsewhere.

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

[A backstop](bugs/overload-loses-messages.md) has since solved this, at a price.

A node that takes 5% less than the pace-setter falls behind for as long as the overload lasts. To follow it is to follow any liar that claims the same. Three ideas were thought through, and none was built.

- Follow the slowest node down to 85% of the rate at which the others last filled up. Each controller would have to measure that again from time to time, and while it does, it takes the room that the others have left.
- Apply that rule to the total of all sources. Liars could then pick one controller to starve.
- Rest for a tenth of the time while overloaded and some node lags. That bounds what liars gain, but helps only if all controllers rest at once.

A half of the cluster that is slow from the start is followed. In the simulator it delivered only about a fifth of what its links can carry, until links had credit and nodes pulled. Now 17 of its 18 nodes
deliver about 70%. The controller's own neighbour among them delivers 48%, and is not followed.

## The rules as they stand, with their constants

[The manual](../docs/design/back-pressure.md) has the design. A *minority* is the fault budget plus a sixteenth of the nodes. The *surplus* is the load above the declared rate, or above half of an overloaded cluster's capacity.

**Positions.** The controller asks every node for the last seq of its stream that the node has decided. The question travels as a [roll call](../docs/design/roll-call.md#positions), so liars can make another node look
silent, but never slow. A node's **lag** is the bytes that were committed when the round began, and that it lacked when the call came. The call travels as far as the entries do,
so distance does not count as lag. Nor does a slow sync, since a node decides ahead of its disk until [its backlog](floods.md#the-disk-backlog-logbacklog) is full.

**The limit.** A node's **rate** is what it has decided over the last second or less. Its **window** is 120 ms of that rate, or one round of it if that is longer, and 32 KiB. Its limit on the
bytes that may be admitted is its position plus its window, and moves on at its rate until the next report. So under overload the node always has
that much work waiting, and admission is smooth. With room to spare the rate grows severalfold with each round. A report counts for 120 ms and two rounds, and then the limit stands still.

**The pace-setter.** The controller sorts the followed nodes by their limits, passes over the slow minority, and obeys the next one.

**Trials.** A burst cannot wait for the first reports. So a controller that has not been held back in the last 5 s may exceed its limit by one share of retention, for two and a quarter rounds. If the reports have not
raised the limit by then, it is held back until they do.

**The time of a round** is that of the slowest recent ones, up to eight times the usual. It is never less than twice the least round trip to the neighbours for each level of the trees,
so a controller among slow hops allows for them from its first trial on. That round trip is the third slowest link's, so liars cannot raise it.

**Nodes that are away.** A node that was keeping up and misses a round is left out, unless over a third miss it while others lag, which is more likely to mean that the reports are stuck in queues.
A node that lags and misses a round is left out too, if at most a third miss it and the rest keep up. So a block behind slow cables is waited for only at its backstops.
Any node is left out after 3 s without progress. When it advances again, its lag is forgiven, along with one more share of retention, and the forgiven amount shrinks as it catches up.
So a rack that is catching up slows nobody, but a half that comes back too slow ever to catch up is followed again before it has lost much more ground.

**The backstop.** Each node has a second limit, its backstop: its position plus the controller's share of retention. Each entry counts with 12 KiB of padding, since a controller's neighbours may write it in three commits. With `retain_age_s`, a node that lags may
also lack no more than it takes in a quarter of that time. The controller sorts the backstops too. The lowest binds only on the surplus.
The first after the slow minority binds at any rate, unless all but that minority lack only **recent** messages (`history_window`). A message is recent until half of the logs' history has been written after it, by all streams together.
So a busy controller may use the room that quiet ones leave.

A node has no backstop once the controller's own log has trimmed what it lacks, or after 10 s without progress, or after 3 s if it is silent and was up to date. Where the declared rate is under 470 KB/s, a node that answers gets the time that a full disk backlog takes at that rate. When such a node comes back, it may lose
half a share more, and that allowance shrinks as it catches up. So reports that are late, however often, buy the controller nothing.

**The declared rate** (`shared_rate`). Each controller charges its own messages, and every entry of the others that it decides, to one token bucket. A second bucket has its own part of the rate. While either has tokens, the minority's backstops do not count.
The controllers need no further messages for that, since each delivers every stream.

**The capacity** (`capacity_meter`). If only a pace-setter that lags or the neighbours have held a controller back for a second, it notes what the cluster took of all streams in that time. Half of that is the rate of another pair of buckets, and its own part is at least half of what it sent itself. A node that lacks only recent messages is not waited for at that rate.
The measurement stands for as long as the overload has lasted, less 3 s, and at most 16 s. Then the controller goes at the pace-setter's rate again, and measures anew. So a hiccup costs nothing more, and no liar can halve the rate twice.
A controller that sees another one measure puts its own measurement off, so that they come to measure together. A node that loses ground even so is not waited for, once it is past its backstop by another share and 2 s of that controller's stream.

**Nothing can leak.** No tokens are handed out. Every limit is computed anew from the latest report, a node that stops reporting is left out, and the guaranteed rate needs no report at all.

These are the exact promises:

- **Below the declared rate and the cluster's capacity, a minority costs the others no throughput,** for as long as it likes. Its nodes may lie about their positions, hang, crawl, stutter or return from a long reboot.
- **A node that takes the declared rate never falls past retention,** at any offered load. All controllers together lead it by at most 5/16 of `retain_bytes`, which is half of
  the history that a log is sure to have, plus a second of that rate. Each may always lead by 1 MiB, so that takes 3.2 MiB of retention for each controller.
  If the controller's disk is [too small](../docs/reference/log-format.md#retention) for `retain_bytes`, it goes by what its log is sure to keep there.
  Nor does it count on more than 21 GiB, since a log keeps a limited number of entries. With `retain_bytes` under 1 MiB there is no backstop at all.
- **An overloaded cluster loses nothing.** More than a minority of slow nodes are waited for at any rate, as long as they advance. A single node is safe if it takes about 60% of what nearly all others take, and its log holds a few seconds of that.
- **Nearly all nodes stay close.** They are a fraction of a second behind, plus the time that the links' own queues add. On very slow links that is
  [seconds](back-pressure.md#the-control-law).
- **An outage does not slow the controllers.** Up to a third of the nodes may fall silent at once, and up to three quarters if the others are up to date. More than that, or nodes that answer but stand still, are waited for
  during 3 s. When they come back they are left out until they have caught up.
- **Nothing waits for a node that retention has passed.**
- **Nothing holds a controller below its `guaranteed_bytes_per_s`**, which is 65,536 unless the manifest says otherwise. It may save up one second of that. This overrides even an overloaded cluster, so keep it small.

These are their limits:

- **A large block that is slow** is waited for at once if its reports come in time, and may hold a controller back for a moment as it recovers.
- **A liar can prolong an overload.** If it stays just at its backstop, it holds an overloaded cluster to a little over half of its capacity. A load above that half then keeps the publishers' backlog alive.
  `check` on a controller names the node, and stopping it ends the wait within 10 s. A cluster that can take twice its load, or twice the declared rate, is not affected.
- **An outage of more than a minority can cost one wait of 3 s,** or 10 s if those nodes were lagging or go on answering. That happens only if the controller uses up its share of retention sooner than that.
  With the default retention and 40 controllers, a share is 64 MiB, or about 5,000 small entries.
- **Logs that last only seconds slow the start of a load,** since a controller sends at most one share more than the reports have allowed. Above the declared rate it sends at most its share in each round.
- **A controller that restarts does not know the sizes of its earlier messages.** It takes them to be like its first new ones, so a slow node may lose ground if they were larger. Until the nodes have reported, or for a second, it sends at most its share, and of a surplus only an eighth of that. A controller also goes by its own retention, and not by that of the other nodes.
- **The guarantees must fit.** If they add up to more than a node can take, it falls behind. The defaults of 40 controllers come to 2.6 MB/s.
- **The start of a burst is taken on trust**, for a little over two rounds. With quick hops that is 160 ms on 48 nodes, and about 0.6 s on 4,096, at whatever rate the neighbours commit, plus the 2 to 4 MiB that
  may wait for them. A cluster that is much slower than the neighbours needs a multiple of that time to work it off.
- **Long rounds widen the window.** Liars that drag the rounds out can raise the lag under overload from 120 ms to eight usual rounds, which is 0.56 s on 48 nodes and about 2.4 s on 4,096. The bound on bytes still holds.
- **Hops that turn slow** are learnt from the rounds, which can hold a controller back for a few of them.
- **A compromised controller ignores all this.** Only its [rate limit](../docs/guide/rate-limits.md) binds it.
- **Shares.** Each controller follows what the cluster takes of its own stream. [The scheduler](../docs/design/flow-control.md#the-scheduler-link_scheduler) shares a full link among the streams.

A controller within its guaranteed rate never calls, so an idle cluster has no roll calls. With room to spare it calls when half of what the last report allows is used,
which is three to five times a second on 48 nodes and about twice on 4,096. While it is held back it calls without a break, at most 20 times a second.

The figures for 4,096 nodes are computed, and not measured. A round costs each node 12 frames. A report has 8 bytes, and on 16x16x16 it travels about 14 hops in each of six trees, so a node receives about 1 KB a round on average.
With 40 controllers at two rounds a second, that is 960 frames and 80 KB a second, beside 18,000 copies and over 30 MB. The busiest links, beside a controller, carry 32 KB a round for it.
The controller reads 24,576 reports a round, and keeps 48 bytes for each node.
