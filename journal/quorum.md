# The sentinels' quorum, for one hash a second

**The problem.** Nothing carried a promise from a controller's corner to the torus as a whole. So a block that came back from one backup, or a node behind two liars, could not tell that the rest
had gone on. [docs/design/quorum.md](../docs/design/quorum.md) describes the answer: 16 sentinels state what their disks hold, and 11 make a quorum. This page is about making that cheap.
The limits were 0.004 core for an idle relay beside 40 controllers, 4,096 daemons on one machine, and 25 ms for a lone state publish.

## What an idle node pays

The first plan had each sentinel sign four statements a second, and every node check and flood them. That is 64 checks of 50 µs, or 0.003 core before any frame is sent.
A profile of an idle relay showed that the checks were not even the larger part. Half of its time is in the kernel, and no function of ours has 3%: it pays for waking up with cold caches.
So the number of frames matters as much as the signatures.

| option | frames a second at a node | checks | |
|---|--:|--:|---|
| sign and flood, four times a second | about 200 to 320 | 64 | computed, not built |
| send all news to all neighbours on a tick of 250 ms | 24 | 64 | News ages by a tick at each hop, so by seconds on 16x16x16. Not built |
| gather all heartbeats at one place, and send one wave | about 6 | 0 | It needs a leader, and a second way for when that fails. Not built |
| unchecked copies down each sentinel's six trees | 96 at one a second | 0 | A dead plane leaves some nodes with no path in any tree. Not built |
| **hash-chain heartbeats once a second, from one neighbour each** | **16** | **0.27** | counted by `AnIdleNodeGetsOneFrameASecondAndOneSignatureAMinuteFromEachSentinel` |

A heartbeat says only "I have stated nothing newer". That is all that freshness needs, since an entry is settled by statements and not by disks.
Taking news from one neighbour would let a liar delay it a little more each time. Judging "overdue" by the dated age, and not by the time since the last frame, stops that with no further rule.
The price is that a healthy node's age swings up to 1 s, so the limit for readiness is 2.5 s and not the 1 s that we first meant.

## Dating without keys

The first plan had every node flood a signed nonce, and every statement echo them. That needs all 4,096 public keys on each node, and 4,096² checks after a power cut, which is 14 minutes of one core.
Asking three neighbours for the time does not start from cold: on a torus, a rule of three never spreads from 16 seeds. A wall clock is what a restored machine gets wrong.

So nonces are hashed together on the way to each sentinel, as a timestamping service does, and the response collects the proof on the way back. A liar can replace only its own token.
Every relay adds a nonce of its own, so it is dated for nothing. We counted the challenges in the simulator, from a start of all nodes at one instant:

| | 6x4x4 | 12x12x12 | |
|---|--:|--:|---|
| first version | 11,619 | not run | It went on for a second, and for four beside slow links |
| one neighbour on a shortest path, and a timeout that grows with the distance | 4,109 | 268,000 | On the larger torus the dates were loose, so all nodes tried again after 1, 3, 4 and 7 s |
| and a burst of 40, spaced by 8 ms | not run | 102,132 | all within 0.25 s, and none later |

The first version sent a challenge to all neighbours whenever its usual link was down, or that neighbour was itself waiting. Each of them then waited too, and routes became 12 hops long on a torus of diameter 7.
We first blamed loops among the routes, and gave them sequence numbers as in DSDV. That is right, but changed nothing that we could measure. What helped was that only the node nearest to a fault goes round it.
The loose dates came from the rate limit: 20 a second at each of 12 hops is 0.6 s.

A queue that lasted a second also made most nodes date again, through that very queue. Now news must be late for 2.5 s first. By itself that took the challenges beside a block of slow nodes from about 7,500 to none.

## Who asks for haste

Sentinels that spoke after every entry would cost the main job 800 checks a second on each node. They could tell state entries by themselves, but not an order with `--wait settled`.
So the controller marks the entry, in a spare bit of its header, and that is the only rule. A steady load of marked entries is stated 17 times a second and not 50, since nobody there waits for each answer.

## Not locking itself out

A sentinel that has lost its disk could simply stay silent until it is fresh. Six of them would then wait for each other. But holding an entry is a fact whatever the disk has forgotten, so such a sentinel
helps to settle at once. Only its silence about an entry is in doubt, and eight sound sentinels are enough to end that. Positions at or below the settled entry need no digest, so trimmed entries lock nobody out.

`force-quorum` acts on one node. One command that spread through the torus would let any compromised node lower everybody's quorum, and there is no key of the operator's to sign it with.

## Slow links

`SlowBlock.HarmsNobodyAndUsesMostOfItsLinks` asks that nodes with links of 0.5 MB/s get messages at 75% of that rate. These are megabytes of its 24, on seeds 1 to 4:

| | | |
|---|---|---|
| without the quorum | 18.08 to 18.22 | |
| first version | 16.27 to 16.75 | the challenges above |
| without needless challenges | 17.84 to 17.88 | statements take 0.77% of the links |
| and varints in range adverts | 17.90 to 18.17 | those had taken 1.3% |
| and varints in statements | 18.12, 18.07, 16.49, 18.07 | the test runs seed 1 |

On seed 3 the nodes repeated 349 pulls, against a few dozen in other runs, and sent no challenge. We have not found what tips them over. Eight seeds without the quorum did not show it.
We first changed the test to count statements as use of the link. That lowered its limit, so we took it back.
Sending only the positions that differ from the link's last statement would save most of the bytes where 40 controllers are mostly idle. It needs state at both ends of a link, and is not built.

## What it costs

0cfc4eb and 2618cc6 ran in turn, three times each, on a 32-vCPU VM that ran nothing else, with 4x4x3 nodes on tmpfs. These are medians, with the worst run in brackets. The commands were `bench/quorum` and `toruscast-lab run bench/real-orders.toml --duration-s 15`, with retention off. [The results](past-results.md#what-the-quorum-costs) have later runs.

| | 0cfc4eb | 2618cc6 | verdict |
|---|--:|--:|---|
| a lone state publish, median | 3.6 ms (3.7) | 8.8 ms (9.2) | within 25 ms; the slowest of 600 took 12.6 |
| state publishes one after the other, median | 4.1 ms (4.2) | 18.0 ms (18.1) | within 25 ms; the slowest took 22.9 |
| an idle relay beside 40 controllers, in cores | 0.0016 (0.0017) | 0.0039 (0.0042) | at the limit, and over it in one run |
| pipelined orders a second | 77,356 (75,425) | 65,370 (64,684) | **missed**, by 15% |
| pipelined state messages a second | 54,432 (53,158) | 38,810 (37,970) | **missed**, by 29% |
| p99 of `real-orders` for 15 s | 12.7 ms (19.3) | 14.2 ms (14.6) | not shown: the ranges overlap |

The host kept the vCPUs waiting for at most 1 s in each run, but for 3 and 5 s in the two slower runs of `real-orders` at 2618cc6. The third had 12.8 ms.
The commits differ in more than the quorum, and we have not profiled the pipelined runs. Orders do not wait for the quorum, so their loss may have another cause.

`bench/main-job` had a p99 of 14.2, 15.2 and 14.7 ms on 0.408 core a node (0.411), while the vCPUs waited for 7, 25 and 23 s.
At ee6a84e, on another VM of that kind, it had a p50 of 9.2 ms, a p99 of 13.0 (13.2) and a maximum of 25 (31) on 0.384 core (0.386), with waits of 6 to 11 s.
Those runs did not alternate, but they too point to a rise of about a millisecond. We have not measured 4,096 daemons, or publishes under load.

### Earlier, on a crowded machine

`bench/quorum` ran 0cfc4eb and 8079754 in turn, on four cores of a 32-vCPU VM whose load average was about 130 from other work.

| | 0cfc4eb | 8079754 | runs of each |
|---|--:|--:|--:|
| an idle relay on 3x3x7, beside 40 controllers and 24 sentinels, in cores | 0.0018, 0.0018, 0.0019 | 0.0040, 0.0038, 0.0038 | 3 |
| state publishes one after the other on 4x4x3, median | 22 ms | 131 ms | 1 |
| the same, p99 | 50 ms | 266 ms | 1 |
| pipelined orders a second | 9,534 | 3,943 | 1 |
| pipelined state messages a second | 7,691 | 1,401 | 1 |

The idle relay is just within its limit, at about 85 µs for each heartbeat. An earlier run of 4x4x3, at a load average of 170, gave 0.0059.

The other rows miss their targets, but were taken on cores that others were using too, and single runs differed fourfold: that earlier run had 54 ms, 17,475 and 5,224.
They do show where the cost is. Each round of statements costs every node 24 checks and up to 24 turns. By arithmetic that is over 0.1 s of CPU for 48 nodes, which four cores cannot hide, and about 3 ms on a node that has its own.
If the rounds prove too dear, the next step is to let only the controller's subscriptions run at 50 a second, and to pass statements on to the other nodes less often.

## Do the tests notice?

We broke the code in seven ways, one at a time: ten sentinels for settling, ten for freshness, no digests, no dating, no check of a heartbeat, no doubt after a lost disk, and a leap that counts as held.
Five failed at once. The test of heartbeats had recorded another sentinel's, and no test had exactly ten sentinels deny an entry. Both are mended, and now fail on those faults. The fuzzer found nothing in its first 21,000 inputs.

## Two bugs that an outside reader found on real daemons

- **A wrong answer.** Sentinels that were reimaged one by one, from an image whose config lacked a controller, ended their doubt. Once a quorum were such and the others were off, `get` denied an acknowledged key.
  A reimaged sentinel now stays in doubt while its config is old. The first try at that failed: it took "sound" and "names no unknown stream" from different statements of one sentinel.
- **A hang.** With seven of 16 sentinels behind retention nothing settled, `status` said that all 16 worked, and a state publish was never answered. "Behind" had been measured from the settled entry, which was itself stuck.
  Such a publish is now answered *unknown*.

## Statements, gossip and dating, with their constants

A statement names each stream's last entry on disk by index and digest, gives the sentinel's version of [the manifest](../docs/guide/manifest.md) and its ballot for the next, and says whether it has [caught up](../docs/design/readiness.md#the-rule) since its start.
A sentinel that is fetching entries which it has leapt over vouches only for those before the hole, unless the hole is settled.
It also names the last entry that it has trimmed without knowing it to be settled, so that a node beside dead neighbours can [give up its hole](../docs/design/protocol.md#holes-backfill).

Once a second, a sentinel signs a new statement if its disk has more. Otherwise it sends a **heartbeat**: the next link of a hash chain whose end is in the last statement.
Idle sentinels speak as the wall clock's second begins, so that a node wakes once for all of them, and busy ones take turns. Clocks that differ cost only those wake-ups.
That costs each node one hash in place of a signature check. After an entry that somebody waits for it speaks at once: up to 50 times a second, or 17 while such entries come faster than it speaks.
Those are the entries that the controller has marked as awaited, and those without messages, such as the one that ends a restart.

Statements are ordered by era, run and number. A sentinel that is shown a higher one from an earlier run jumps past it, so the order needs no disk and no right clock.

A node keeps each sentinel's newest statement and heartbeat, and checks both before they replace the last or are passed on. It takes each sentinel's news from
the one neighbour that last brought it first, so an idle node receives 16 small frames a second.
It asks all its neighbours while the news is 1.4 s old, or while an awaited entry has been unsettled for 60 ms. So one honest path is enough.

| a liar can | and that costs |
|---|---|
| withhold or delay news | up to 0.4 s of age, or 60 ms of settling |
| swallow challenges | one timeout at the start of a node behind it |
| forge statements | one signature check a second for each link and sentinel |
| as a sentinel, sign without end | 60 checks a second for each link; its neighbours spend their [work account](../docs/design/work-budgets.md) |
| as a sentinel, date its statements ahead | up to 20 challenges a second from each node, and a check of each response |
| as a sentinel, state anything | one voice of the quorum |

The sentinel first states whatever its disk has gained, so the node learns of all that it had by then. [That statement goes only to the challenger](lateness-causes-no-work.md).

A challenge takes a shortest path. If it is not answered within 0.1 s and 60 ms for each hop, it goes to all neighbours, so the node just behind a fault goes round it.
That timeout then doubles, and halves again only after a response that took under a sixth of it.

That a statement was made after this node's start follows from the nonce alone. How much later follows from the sentinel's clock, on the assumption that
two monotonic clocks differ in rate by less than 0.05%. No wall clock is trusted. A node challenges a sentinel again when it restarts, every few minutes, within a ration when its news keeps seeming 0.4 s old on arrival,
and at once when it seems to come from the future. So while a time daemon slows a controller's clock by more than that, settling can take one more round trip.

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### Watching it

`status` shows each source's settled seq, and names the sentinels that do not work:

| state | |
|---|---|
| `unheard` | this node has had no word from it in 2.5 s |
| `lost-disk` | it is [catching up](../docs/design/quorum.md#a-sentinel-that-has-lost-its-disk) |
| `behind` | it lacks what six others had 5 to 10 s ago, as when it is past retention |

While fewer work than a quorum and the fault budget, which is 13, `check --torus` is WARNING, and `check` says so on standard error. Without a quorum the first is CRITICAL, and the second at least WARNING.

`status --json` also counts the node's `statements_checked` and its own `challenges`, one for each sentinel asked. Under a steady load it checks one statement of each sentinel a second, and more while state is published.

### When the quorum is lost

Running controllers go on with orders, and every node that their trees reach delivers them. Nothing settles, and no node is fresh. If the missing nodes are off and will stay so, let the rest go on:

    clush -w "$LEFT" toruscast force-quorum --accept-risk

Each node then takes the sentinels that it hears for all there are, and needs all of them but the fault budget. That lasts until it hears a true quorum, or restarts.
It takes effect once a majority of the node's links have been up for 2.5 s, and the number that it needs grows as sentinels come back.
The command acts only on its own node, so that no compromised node can lower another's quorum.
If the missing nodes are merely cut off, a forced node may give values that they have replaced. What settles meanwhile is on fewer disks.

If nine or more sentinels have lost their disks together, wait until they have caught up, and run it on those.

### The sentinels

The shape determines them (`torus/sentinels.h`). On 16x16x16 they lie at (i, 3i, 9i) mod 16, one in each plane.

| shape | sentinels | quorum |
|---|---|---|
| usually | 16 | 11 |
| with a side of 3 | 24 | 15 |
| with no more nodes than that | all nodes | a majority, and enough that two quorums share more than the fault budget |

With three sides of at least 3, a quorum is left when a whole plane and one more node are off.

### Statements (`issuer`)

Once a second, a sentinel signs a new statement if its disk has more. Otherwise it sends a **heartbeat**, the next link of a hash chain, which costs each node a hash in place of a signature check.
After an entry that any node may wait for, as a reader does for state, it speaks at once, up to 50 times a second. A statement also names the sentinel's version of [the manifest](../docs/guide/manifest.md).

### Spreading them (`gossip`)

A node checks each sentinel's news before it passes that on. It takes the news from the one neighbour that last brought it first, and asks all its neighbours when it is late. So one honest path is enough.
A liar that withholds news costs up to 0.4 s of age, or 60 ms of settling for state.

Statements must not take the room that a slow node needs for entries. So a node gets only one a second of each sentinel from the neighbours that it has merely asked, and over a link whose bytes have gone unread for 0.2 s.
The same goes while it lacks an entry that a quorum held 0.5 s ago. It then sees state settle up to a second late.
A node that is [1.5 s behind for lack of cores](../docs/design/flow-control.md#a-node-that-is-behind-node_lag) listens for only one second in nine, and passes on no challenges. It shows the sentinels as `unheard` meanwhile.

### Settled and fresh (`stream_tracker`)

A node counts a sentinel's position only once its own log has that entry, by digest. The settled entry is the highest that 11 such positions hold, each [known](../docs/design/quorum.md#dating-challenge_relay-sentinel_dating) to have stood within the last 2.5 s, under a version of the manifest that this node has.
The node is fresh as of the time at which 11 sentinels had stated no entry and no version of the manifest that it lacks. Both are kept in memory, and are learnt anew after a start.

### Dating (`challenge_relay`, `sentinel_dating`)

A replayed statement must not pass for a new one. So at its start a node **challenges** each sentinel with a nonce, which the sentinel signs together with its clock's reading.
Nodes on the way hash their nonces together, as in a Merkle proof, so that one signature serves many.

The response goes back along the challenge's path. If the sentinel's disk has gained something, the response encloses an **interim** statement, which only the challenger checks. If that has gone missing, the challenger asks its neighbour for it.
So a challenge costs one signature check on each node of its path, and nothing elsewhere. A node sends at most 20 a second towards a sentinel, for itself and its neighbours together, and each of them has a place in every one.

Later statements are dated by the sentinel's clock, on the assumption that two monotonic clocks differ in rate by less than 0.05%. No wall clock is trusted. A node challenges a sentinel again:

| when | because |
|---|---|
| the sentinel has restarted, or this host has slept | The old date is void. |
| a `get`, a condition or the end of a doubt needs a word from after now | It saves the wait for the next statement. |
| three to four minutes have passed | The allowance for drift makes the dates ever earlier. |
| its news seems to come from the future | One of the clocks is being slewed. |
| its news has seemed over 0.4 s old for 2.5 s | The first date was loose, or a clock has jumped. Challenges that correct nothing are limited to three, and then one in 30 s, so a slow node sends few. |

### A sentinel that has lost its disk

It marks every stream as **in doubt**, and keeps a file `catching-up` in its data folder so that a restart does not hide that. Its word then helps to settle entries, but makes nobody fresh.
The doubt about a stream ends once its log has all that a quorum have stated, of which eight are not in doubt. They must have spoken at least 2.5 s after the loss, since until then its old word can still settle an entry. It is not `ready` before that.
So eight sentinels can be reimaged at once. It does not end while they have a version of the manifest that it lacks, or old images could make them all forget that version. Damage that may have taken the end of a stream puts that stream in doubt, in the same way.
If the log has kept some entries, the file is `catching-up-after-damage`, and the doubt also ends once it has all that every sentinel has stated, sound or not.
A [first boot](../docs/guide/install.md#4-first-boot-once) causes none.
