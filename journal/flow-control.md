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
And the credit's test allows a queue of two least windows on a slow link, because such a link takes its own queue for a longer path. Both are now [shown by tests that are expected to fail](bug-slow-links-half-used.md).

**An outage held the controllers back.** On real daemons at ab4708b, `bench/rack.toml` had a p99 of 413 ms while a plane was paused, against 61 at a9480c5. The time went before the acknowledgement. A plane hides about half of 6x6x6 from the
roll call, and back-pressure took more than a third for reports stuck in queues. It now also asks whether the nodes that did answer are lagging. In the simulator the p99 fell from 808 to 70 ms. On real daemons that mended the paused plane, but a slow block still costs 393 ms. No test had combined an outage with a load above the guaranteed rate.

## The sending threads

We removed them, and put them back. In `bench/storm.toml` the controller's loop is the limit. Six alternating runs each on a 32-vCPU AMD EPYC VM gave a median of 162 MB/s with them (worst 145, a2f452b)
and 129 without (worst 122, 590970f). On a faster VM both carried the whole load.
