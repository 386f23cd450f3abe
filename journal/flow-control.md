# A scheduler for each link, and pulling when behind

This decision stands. The first version was withdrawn by fe9a47e because two of its tests failed, and [the second](#the-second-version) is in the tree.

**The problem.** Past its capacity the cluster collapsed. With 48 nodes that may each receive 12.5 MB/s, [a9480c5 delivered 57% of that](capping-nodes.md) when offered 127%,
and one controller's storm made the others dozens of times slower. Nothing owned a link, so megabytes waited in the sockets, where no order could be overtaken. And a
queue looked like a fault, to which parity and the spare trees answered with more bytes.

Unless it says otherwise, each figure below is one **simulated** run of about 3 s on that cluster, with `toruscast-lab replay --mbit 100`. The simulator gained the daemon's rests and lost some
overhead per packet half-way, so compare only within a table.

## Two designs for a node that is behind

Both stand on the scheduler and the credit (25f08a6).

- **Replace, never add** (89e8781). Keep parity on demand. While three parents say that they have more queued, take exactly four shards, blame no tree that is merely queued, and open no spare.
- **Push while current, pull when behind** (74b4cde). Take six shards with no timer, or else only votes, and ask one neighbour for each entry.

| | goodput with 127% offered | p99 with 72% offered | the others' p99 in a storm |
|---|--:|--:|--:|
| before | 54% | 1,800 ms | 1,500 ms |
| the scheduler and credit alone | 62% | 853 ms | 194 ms |
| replace, never add | 64% | 723 ms | 248 ms |
| pulling, as first written | 70% | 698 ms | 434 ms |
| pulling, after its first round of fixes | 77% | 123 ms | 327 ms |

The first row is from the simulator's own calibration, with longer runs. **The comparison is not even-handed:** *replace* had one attempt, and was not run on real daemons.
We stopped because its limit looked structural. A controller's neighbour gets each entry whole and must still take its children's shards, so in a storm it receives the stream about twice.
It also keeps every timer of parity on demand, where pulling removes them.

## What went wrong on the way

- **Deciding for each source alone.** A source that was not itself backlogged kept its parity, which took the room that the busiest source needed, so 72% did not hold. The node as a whole
  is now *congested*, and then no source takes parity.
- **Making every source pull on a congested node** is simpler, and was best for goodput. But a pull crosses each link three times, so quiet sources became slower than with no pulling at all.
  Hence the middle state, with the four data shards. It is a third state, which we had hoped to avoid.
- **A timeout from the alternative supplier's own history.** An unused supplier has none, so a sixth of the pulled bytes were asked for twice. The timeout now follows the third slowest neighbour, over all sources.
- **A window that follows the whole round trip.** A busy node rests for up to 4 ms, the window took that for a queue and fell to its least, and the links stood a quarter idle.
  We first tried to recognise it by whole windows being acknowledged at once, which cannot happen once the window is smaller than a frame. Each `Pong` now says how long its sender may not have been looking.
- **We expected fair queueing to protect quiet sources, and it did not.** A node's six links share one queue, so a storm on one shrank the windows of all six, and quiet sources waited for credit on links that
  carried no storm. Letting each flow send 8 KiB a round trip without credit took the others' p99 from about 480 to about 105 ms in that run. Later changes gave part of that back.
- **Waiting for three parents to report a backlog** took most of a second at the onset. The credit's own measure of the queue now counts too.
- **A least round trip that creeps upwards** let the queue grow without end in a long overload, and yet took an hour to follow a path that had really become longer. It now changes only on a large and lasting jump.

## On real daemons

These are three runs each on a 32-vCPU AMD EPYC VM with a somewhat contended host, as median (worst), with logs on tmpfs. They are of **an earlier state of 74b4cde**, which had no
back-pressure, still had the sending threads, and did not yet count a wait for a core as congestion. The first four rows alternated with a9480c5. For the others, a9480c5's figure is
[one run on a busy machine](capping-nodes.md).

| | a9480c5 | pulling | aim |
|---|--:|--:|--:|
| `peak.toml`: p99 ms; cores | 19.6 (25.8); 0.46 | 20.3 (22.5); 0.47 | no worse; 1.1x |
| `real-orders.toml`: p99 ms; cores | 13.9 (14.5); 0.39 | 14.1 (18.5); 0.38 | no worse; 1.1x |
| `storm.toml`: p99 ms | 1,548 (1,698) | **1,914 (2,136)** | no worse |
| `rack.toml`: p99 ms | 52 (56) | **68 (70)** | no worse |
| goodput with 127% offered | 57% | 83% (82%) | 80% |
| p99 with 72% offered, ms | 4,322 | 392 (403) | 500 |
| the others' p99 in a storm, over calm | 31x | **10x** | 3x |
| p99 of a quiet controller while seven storm, ms | 2,415 | **227 (298)** | 150 |

With back-pressure, single runs on a very busy machine had a p99 of 0.56 to 0.67 s from the acknowledgement at 127%.

## What kept the first version out of the tree

- **One controller on slow links gets 37% of them** (`FullLinks.MakeNodesCheaper*`, 2 MB/s). It had 64% before back-pressure, which holds it back while the links are half empty. The cause is not established.
  Pulls trail the roll call by several round trips, and they also wait in the queues that proposals fill at the controller's neighbours.
- **A node whose links suddenly take 400 ms opens spare trees** (`ShardsWithout.*/3`). We think that its links run out of credit at different times. A sudden delay also shrinks a link's window until the new path is recognised.
- **Stale estimates failed seeds 138 and 183,** which are mended. After that 1,000 seeds passed, but the class deserves far more, and the full suite and the independent check have not run on this code.
- **Quiet sources end up pulling during a storm,** and stay so, because one node that pulls leaves those below it short of shards. Letting only a source with a backlog of its own go on pulling
  cut the others' p99 from about 340 to 285 ms, but goodput fell to 71%. The controller knows whether it is being held back, and could say so in its entries.
- Removing the sending threads has not been measured. The lanes' allocator, the byte allowances and the spares' timers are still there, and nothing yet helps a node that cannot keep up.

## The second version

These are **simulated** runs of the whole 8 s scenarios in `bench/overload`. One run differs from the next seed by about two points of goodput, and by a third in a p99.

**The controller says which sources are pulled.** The nodes had guessed that from their own queues, and one node that pulled made those below it pull. The controller knows when it is
held back, so one bit in the entry replaced three local rules. Two changes came with it. A data shard is a plain part of the entry, so a node that lacks one pulls only that part. And a controller's
neighbour cuts its children's shards from the entry that it has staged, and no longer receives the stream twice.

| | goodput with 127% offered | p99 from the acknowledgement | p99 with 72% offered | the others' p99 in a storm |
|---|--:|--:|--:|--:|
| the first version | 82% | 541 ms | 394 ms | 282 ms |
| those three changes | 79% | 772 ms | 127 ms | 131 ms |
| the same, but ignoring the bit, so that only missing shards are pulled | 68% | 1,873 ms | | 99 ms |
| after all that follows | 85% | 395 ms | 88 ms | 118 ms |

The third row is "replace, never add" without its handicap, since the neighbours no longer receive anything twice. With other timeouts it reached 75%. So pulling stays.

**What else gained.**

- **Spares that carry only votes on every congested node.** At a tenth of the cap, goodput rose from 41% to 64%.
- **A least window of 32 KiB, and not 4.** The answers to a controller's neighbour wait behind its proposals, and it took that for a queue on its own way out. With this the overdraft for quiet flows
  made no clear difference, and it went. Batches of 16 KiB and this window together took one source on links of 2 MB/s from 47% to 73%.
- **No proposals of settled entries to a neighbour that lags.** It was pulling them too. That one line halved the p99 from the acknowledgement, which we had blamed on the window of back-pressure and had tuned in vain.
- **No fetching from the other acceptors while the leader still proposes.** An acceptor asked four peers for the same 68 KiB every 100 ms. In one run on slow links that stopped the cluster for good.

**What did not.** None of these was committed.

| guess | result |
|---|---|
| Steer the credit by the one-way delay, as LEDBAT does | 46 to 49% for one source, against 47%. Quiet orders got slower. |
| Stop taking a late tree's shards while they are being pulled | p99 with 72% offered and two dead nodes: 1,105 ms, against 950. |
| Set the bit whenever a proposal is slow to settle | It marked ordinary sources in a storm: the others' p99 went from 142 to 216 ms. |
| A wider window of back-pressure for a source that is alone | 70 to 72% at any width, so the window is not its limit. We have not found what is. |

**Seeds.** With the longer hold, 18 of 6,000 seeds failed, 17 of them because a small message just after an overload took over 100 ms. A node shunned every neighbour that had timed out, and then waited. It now asks the best of them
once three have the entry, and tiny shards always travel with their votes. The second change also means that the seeds' small probe no longer tests a pull at that moment.

Of 14,000 further seeds four stalled, for three reasons. Nodes that had skipped together all took only votes, and none had the entry. A node shunned the only neighbour that had it. And a source went on waiting for another that had
caught up. Our first fixes for the last two were broader, and each cost a test of goodput its margin, so those two tests are close to their bounds.

**Two tests are looser than in the first version.** One source on links of 2 MB/s was to get 75% of them. It gets 50 to 75%, depending on the moment, so that test now asks for half, and 75% is asked of six sources on links of 12.5 MB/s.
And the credit's test allows a queue of two least windows on a slow link, because such a link takes its own queue for a longer path. Both are now [shown by tests that are expected to fail](bugs/slow-links-half-used.md).

**An outage held the controllers back.** On real daemons at ab4708b, `bench/rack.toml` had a p99 of 413 ms while a plane was paused, against 61 at a9480c5. The time went before the acknowledgement. A plane hides about half of 6x6x6 from the
roll call, and back-pressure took more than a third for reports stuck in queues. It now also asks whether the nodes that did answer are lagging. In the simulator the p99 fell from 808 to 70 ms. On real daemons that mended the paused plane, but a slow block still costs 393 ms. No test had combined an outage with a load above the guaranteed rate.

## The sending threads

We removed them, and put them back. In `bench/storm.toml` the controller's loop is the limit. Six alternating runs each on a 32-vCPU AMD EPYC VM gave a median of 162 MB/s with them (worst 145, a2f452b)
and 129 without (worst 122, 590970f). On a faster VM both carried the whole load.

## The rules as they stand, with their constants

[The manual](../docs/design/flow-control.md) has the design.

**The scheduler.**

Every frame leaves through the scheduler. Control frames, such as windows and certificates, are small and are sent at once. They count against the link's credit all the same,
and so do the frames of the roll call and of the state. The chunks of large values do not, since they have a window of their own.

Large answers about old history, state and publish ids are **repair**. They wait for credit that the flows have left. Where none is left, one may go once three times the size of the last
has been sent after it, so repair gets up to a quarter of a full link. An answer that a node only forwards does not wait, since nothing keeps it.

**Credit.**

- The time for which either node was not looking at its links is not counted as delay. A node that is short of a core needs a larger window, and not a smaller one.
- If the delay stays far above the least although the window is at its smallest, the path may have become longer. After 256 such answers in a row the link is drained, and the least round trip is measured anew.
- It is also measured anew after four answers that took equally long, to within a 64th. Only the sender's own queue can be that steady, so if its window was full, they must span a second, and the link is drained too.
- The delay may be that of the answers, in a queue at the sender's own network card. That is why the least window is not smaller.

**What a node takes.**

A link with traffic is **full** if its round trips spend over 6 ms in its own queues. The nodes' rests, and their waits for a core, do not count.
A node is **congested** for a second after three of its links were full together. Two liars are not enough for that. Unless a source storms, it then takes half as many turns. For each source, a node is then in one of three states:

| state | when | takes | bytes for each byte of an entry | a new fault costs |
|---|---|---|--:|---|
| keeping up | otherwise | six shards | 1.5 | no time |
| short of room | the node is congested; or the source storms, with 4 MiB in 128 ms | the four data shards, and six votes | 1.0 | a timeout of up to 35 ms |
| behind | the controller is being held back; or an entry of a storm had to be pulled; or three neighbours are 64 entries ahead; or the node is [outpaced](../docs/design/flow-control.md#a-node-that-cannot-keep-up-lag_balancer) | six votes, and it pulls the entry | 1.0 | a timeout, if it was the supplier |

A controller is held back by back-pressure while the nodes have lagged for two rounds, or once 192 KiB are uncommitted while its proposals wait for three links that have a queue. It then marks its next entry as **backlogged**. So all nodes begin to pull that source at the same entry, and go on taking the shards of the others.
While it lasts, the controller keeps its batches to about 16 KiB, since a pulled entry waits at each hop until all of it has come. A much smaller batch waits until the earlier ones are committed.

- A shard of at most 216 bytes always travels with its vote. So an order of a few hundred bytes never waits for a pull, in any state.
- A busy node that decides an entry tells the parents whose shards have not come, unless their links are slow. Those that hear of it in time keep their shards, so six shards cost about 1.3 and not 1.5.
- While pulled sources have a quarter of a congested node's bytes, a source that has not been behind for 5 s keeps its six shards. So faults cost the others no time beside a storm, and the storm pays for that.
- A node that takes only votes gets none for entries that are 128 or more ahead of it, once its parent is that far ahead too.
- A controller's neighbour gets each entry whole. It takes only votes, and cuts its children's shards from the entry that it has staged. If it lags while the source is pulled, the controller leaves out what it is pulling anyway.
- A node that has just skipped takes all shards, since its neighbours may have skipped too.
- A node that is behind takes no shards for its children, and sends theirs once it has decided.
- A node that does not take all six shards takes only votes from its [spare trees](../docs/design/spare-trees.md), so opening them in vain costs little.

**Pulls.**

Only votes need independent paths. Once four trees have named an entry's hash, its bytes may come from anybody. A node that has the majority and cannot rebuild
the entry sends `Pull` to one neighbour that has decided it, which it knows from that neighbour's window. It asks only for the part that its data shards do not cover.
The answer comes in pieces of an eighth of the link's window, or at least 8 KiB, and the whole must hash to the vote. If an entry that was pieced together does not, the node asks one neighbour for all of it.

- The node prefers the neighbours that have answered soonest, and asks one for more than one entry only while it answers within 8 ms and a round trip.
- A pull is overdue after four times the usual time. That is the third slowest neighbour's, so liars cannot raise it. The node then cancels it with a `Pull` of no bytes, asks another neighbour for the rest, and for a second puts the first one last.
  If only that one has the entry, the node waits for a second neighbour to get it: for a moment, or for that second if it is congested.
- A node that still takes shards first gives those a timeout to arrive, unless three of the votes came without theirs. Unless it is congested, all entries that have their majorities share one such wait.
- A node that takes only the data shards pulls at once if one of their trees has voted falsely, has spoiled its shard, or comes in on a link that is down or silent.

**No delivery depends on a pull.** *Behind* ends by itself a second after the last sign of it. An entry that has had its majority for a second, and for three pulls' timeouts,
makes the node take all six shards, however full its links are. So a node stalls only where it would have stalled without pulling.

**A slow node.**

- **It notices.** A link also counts as full if one answer has waited 16 ms in a queue, while the node receives much, however little it sends. A congested node that has lagged behind three neighbours
  for 150 ms on some source is **outpaced** there, and pulls that source. While its queue is long, it keeps only two pulls in flight for each source, and gives each a second more.
- **It falls behind on all sources alike, in time,** and catches up alike after an outage. While it is congested, a source decides nothing if another, on which the node is outpaced, is over 300 ms further behind.
  No source waits for one that has a lower `weight`, or has decided nothing for half a second and a round trip. Each may always use a quarter of its guaranteed rate, so a quiet one stays up to date.
  A controller and its neighbours never hold its stream back.
- **It says how long it has left.** Once its lag has grown for 3 s, `check`, `status` and [the metrics](../docs/guide/monitoring.md) estimate when retention will pass it. Until the neighbours
  begin to trim, that assumes that they have the same limits as this node, and errs on the early side.
- **If it cannot take the declared rate, it then stops, or [skips](../docs/design/protocol.md#gaps-gap_policy)** if it may.

So on such a node, and only there, a controller that floods also delays the other busy sources. [The journal](slow-nodes.md) has figures.

**Limits.**

- A node whose links suddenly turn slow makes poor use of them for about two seconds, until the shards that were under way have arrived.
- Pulling adds two crossings of a link to each hop, so a source that is behind has about twice the latency of one that keeps up.
- One source alone gets about 75% of a node's capacity (simulated), where several together get 85%.
- For a second after an overload, a large message beside a fault may wait for a timeout at several hops.
- The spares still have timers of their own.
- A control frame still asks whether the link's queue is full, since a neighbour that never reads could otherwise be owed any number of them.

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### The scheduler (`link_scheduler`)

Small control frames are sent at once. Copies, pulled entries and proposals belong to **flows**, one for each source. A flow keeps no queue: the scheduler asks it for a frame when the link can take one.
The flows share a full link by start-time fair queueing, in proportion to each controller's `weight`. Repair of old history and state gets up to a quarter.

### Credit (`link_credit`)

A frame that has entered a socket can no longer be overtaken, so a sender keeps only a window of bytes under way on each link. It sends a `Ping` after each quarter of that, and the `Pong` returns the credit.
As in TCP Vegas, the window follows the delay. It aims for 3 ms more than the link's least round trip, and lies between 32 KiB and 2 MiB. A node's windows together hold at most a second of `site_bytes_per_s`, so it stays in touch if its links turn that slow. If either end has long turns, it allows two of those more. A neighbour that lies about credit affects only its own link.

### What a node asks of its parents (`puller`, `bulk_receiver`)

A link is **full** if its round trips spend over 6 ms in queues. A node is **congested** for a second after three of its links were full together. For each source, a node is in one of four states:

| state | when | takes | bytes for each byte of an entry | a new fault costs |
|---|---|---|--:|---|
| keeping up | otherwise | six shards | 1.5 | no time |
| short of room | the node is congested; or the source storms, with 4 MiB in 128 ms | the four data shards, and six votes | 1.0 | a timeout of up to 35 ms |
| behind | the controller is being held back, or the node lags behind three neighbours | six votes, and it pulls the entry | 1.0 | a timeout, if it was the supplier |
| on the bulk path, from level 3 on | its turns last 10 ms or more; or it is 64 entries behind and not congested; or a neighbour has such turns and the trees bring no shards | votes, and whole entries from one neighbour | 1.0 | a timeout of at least 20 ms, if it was the supplier |

A shard of at most 216 bytes always travels with its vote, so a small order never waits for a pull. `prefer_pull` in the config keeps a node pulling.

### A node that is behind (`node_lag`)

A node is **behind** once most of its moving streams have lacked a decided entry for 0.4 s. It then does what costs least.

- The time between its steps does not count as a queue on its links, so their windows grow until one turn brings all that it can take.
- If it waits for cores, its turns grow to an eighth of its lag, up to 80 ms.
- If it is 1.5 s behind on such turns, it [takes few statements](../docs/design/quorum.md#spreading-them-gossip).

Controllers and their neighbours do only the first, since all nodes would wait for them.

### Pulling (`puller`, `pull_server`)

Only votes need independent paths. Once four trees have named an entry's hash, the node can **pull** its bytes from any one neighbour that has decided it and still keeps it. That about doubles the latency.
If the answer takes four times as long as usual, the node asks another. After a second it takes all six shards again, so no delivery depends on a pull.

### A node that cannot keep up (`lag_balancer`)

Back-pressure [does not always wait](../docs/design/back-pressure.md#the-rule) for a slow node. Such a node falls behind on all busy sources alike, while quiet ones stay up to date.
It takes first what its neighbours say that they will trim first. Sources of a higher weight, and its neighbouring controllers, go ahead only until half of another's retention has passed.
Once its lag has grown for 3 s, `check`, `status` and the metrics estimate when retention will pass it. It then stops, or [skips](../docs/design/protocol.md#gaps-gap_policy) if it may.
