# A publish is answered by the sentinels' acks

**The problem.** An order was on all of 48 disks after 8 ms, and was answered after 47 to 76. The answer waited for signed statements, which each node on the way checked, so a sentinel could afford only 17 a second under load.
A publisher that waits for each answer got as many, where a controller's mean load is 75.

## The options

| option | what we found |
|---|---|
| Faster statements | At 250 a second they gave [4 to 39 answers](pace-of-settling.md). |
| Signed acks that only the controller checks | Eleven checks for each of 500 entries a second take about a quarter of a core, by arithmetic. They prove nothing that anybody needs. Not built. |
| Acks on the three shortest paths | That halves the traffic. In a model of the trees, a dead plane then left 26% of the cases short of a quorum, against 6% with six paths. Not built. |
| The next entry tells readers what has settled, as in Raft | It would end the prompt statements for state too. But `get` and `apply` would then trust the controller, and a compromised one could show them a value that its fence later voids. Not built. |
| **A MAC up all six of the controller's trees** | No relay checks anything. [The design](../docs/design/quorum.md#acks-ack_relay-ack_tally) has the rules. |

Large values and the ends of epochs already have *receipts*, hence the name.

## Why each rule is there

Each has a planted bug, which a case of `tests/quorum/ack_test.cc` catches. On the simulator's seeds, liars also forge and replay acks, and the ledger holds every acknowledgement against the sentinels' disks.

| rule | without it |
|---|---|
| The MAC covers the entry's digest. | A controller that comes back from a backup counts the acks for an earlier run's entry at that index. |
| An ack expires 2.5 s after the seal, suspensions included. | Its sentinel may have lost its disk and ended its doubt meanwhile. |
| The MAC covers the manifest. | A controller that has missed its own revocation, or a new standby, goes on acknowledging. |
| No later word says less than an ack. | `get` denies a key that was acknowledged. An ack is therefore made from the position that the next statement will name. |
| An ack names its run, and whether state is lacking. | It counts for an order that the sentinel has skipped. |
| A relay takes an ack from one child only. | One liar displaces acks on all six paths. |

The trackers never see an ack, since a take-over needs one word that names both a write and its rival.

## Where we left the plan

- **State is answered by acks too**, unless its topic has standbys. The plan kept it on statements. But only readers need those, and they still get them.
- **The key takes both of the controller's secrets.** With the node keys alone, a thief of the controller's node key could have forged every ack. That thief can forge no entry, and could forge no statement.
- **Acks and statements are not added up.** The plan took the better of the two for each sentinel. Where acks fall short, that would save a part of one second, at the price of a third way to count.
- **The controller asks how far the runs reach from its first unanswered message.** We first meant to take the eleven highest acks and then look at their runs, as statements do. A liar that is always among the first, with an empty run, would then have held every answer for a second.
- **A relay passes on one ack for each entry that it logs**, after a burst of 256. Otherwise one liar could keep the idle nodes above it awake.
- **The early answer stays.** Many tests use it to get an answer without a quorum, and would lose that strictness.

Interim statements remain for [the responses to challenges](lateness-causes-no-work.md). A controller no longer subscribes to them, so while many nodes run 0.3.0 its answers take up to a second.

## What it costs

An ack has about 16 bytes. Along the real trees, with 40 controllers, each awaited entry causes this many:

| | 4x4x3 | 16x16x16 |
|---|--:|--:|
| in the whole torus, counted at each hop | 522 | 1,357 |
| sent by the mean node | 10.9 | 0.33 |
| sent by the busiest node | 14.7 | 6.5 |

These are upper bounds, since one ack covers all that a commit has brought. With one entry every 100 ms from each controller, the mean node of 4,096 thus sends at most 133 acks a second, or about 2 kB.

## What it gains

`bench/answers --shape 4x4 --controllers 4 --load 600 --seconds 2` ran three times each, in turn. The 16 daemons shared three cores of a machine on which builds ran, so they were short of cores and took long turns.
The later programs also have other changes of this release, of which the seal that does not wait for its pace bears on these figures.

| | interim statements | acks |
|---|--:|--:|
| a lone order on an idle cluster, ms | 11.1, 5.9, 6.9 | 4.5, 4.4, 4.9 |
| serial answers a second, idle | 63, 62, 63 | 176, 162, 155 |
| a lone order on a busy cluster, ms | 19, 77, 77 | 18, 12, 8 |
| serial answers a second, busy | 17, 17, 17 | 56, 72, 58 |
| cores a node, busy, without the serial publisher | 0.128, 0.123, 0.118 | 0.115, 0.126, 0.106 |

## On slow links

A simulated node that may receive 500 kB a second delivered only half of that in its first 4 s. Most of the first two went to shards, also of the spares, which it had asked for before it could know that it was slow. That is unchanged.
After that it relayed about 600 packets of acks a second. They now gather while a link has a long queue, which leaves about 240.
The mean share of four seeds rose from 0.51 to 0.56 with state, and from 0.56 to 0.615 with orders. The effect on the time to an answer on such links was not measured.

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### Acks (`ack_relay`, `ack_tally`)

Only its controller waits for an order. The other nodes learn within a second that it has settled.

1. After each commit, a sentinel makes one ack for each stream that has gained an awaited entry. It names the newest entry on disk and where the run begins, under a MAC that only the controller can check.
2. The ack goes up all six of that controller's trees. A relay takes it only from its child on that path, and neither checks nor repeats it. So two liars spoil two paths. On a link with a long queue, acks gather for up to 100 ms.
3. The controller counts an ack only under its own version of the manifest, and only for an entry that it has sealed in this run, less than 2.5 s ago. That entry serves as the nonce, so an ack needs no date.
4. No statement, heartbeat or response says less than an earlier ack. A node that is fresh therefore has every entry that was acknowledged before.

Where acks are lost, the next statements bring the answer within a second. That happens beside a dead plane, while a change of the manifest spreads, and while many nodes still run 0.3.0.
A topic with [standbys](../docs/guide/standby.md) always waits for statements, since only they order a write against another controller's claim.

### What it costs

[The results](../bench/RESULTS.md#answers) say how soon a publisher is answered.
On 16x16x16 the mean node passes on one ack of about 16 bytes for every three entries.
An idle relay beside 40 controllers uses about 0.002 core. The journal has [every run, and the other designs](acks.md).
