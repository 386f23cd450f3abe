# A controller that lies, or dies in mid-send

**The problem.** An outside review of 5244d55 showed four things with one cause: a controller's
neighbours each acted alone, on the controller's word.

- A lying controller, with no other fault, had 61 nodes deliver A and 63 deliver B as one seq. It sent
  plain copies and then replaced them.
- It could leave an entry or a huge bid with its neighbours, which outlived its reimaging.
- One false claim about the end of its stream kept every node from `ready`.
- When an honest controller and one neighbour lost power, six healthy nodes never got an acknowledged message.

Each is now a test in `tests/sim/compromised_controller_test.cc` or `crashed_controller_test.cc`, and a planted bug.

## Prevent a split, or detect it

Against a controller and one more liar, the neighbours must hear from each other before they relay, which
is a round trip. We meant to pay for that only if it cost under a tenth of p99 at peak, and otherwise to
detect a split by passing round two signed values for one index and incarnation.

On paper the second way had two holes.

- *The proof need not exist.* An honest controller also signs two values for one index, in different
  incarnations. A lying one can do the same, and have its accomplice name a tip that justifies the second.
- *Finishing a dead controller's message needs the round trip too.* The plan was Bracha's rule: a neighbour
  that sees three trees agree votes for the entry. But to that neighbour, three honest trees beside two
  crashes look exactly like three liars with a stolen key, who today get nothing delivered. Only evidence
  from a fourth neighbour tells them apart, and it must be in a survivor's hands before anybody delivers.
  The alternative is to send every neighbour's statement down its tree to every node. We did not build that.

So we built prevention, and measured it. `bench/peak.toml` for 8 s, from second 2, on a 32-vCPU AMD EPYC VM,
in runs that alternate with 11953ff. Medians, with the worst run in brackets.

| logs on tmpfs | runs | p99 ms before | p99 ms after | ratio | cores a node |
|---|--:|--:|--:|--:|--:|
| as built (c856a7e) | 4 | 33.5 (35.7) | 36.9 (39.2) | 1.10 | 0.50, 0.50 |
| `Accepted` sent when the sync ends | 5 | 26.2 (33.3) | 31.4 (36.7) | 1.20 | 0.47, 0.48 |
| also certificates ahead of a turn's slow work (c3289b5) | 6 | 29.5 (35.2) | 35.0 (43.2) | 1.18 | 0.49, 0.50 |

In all three sets p50 rose by 3.4 to 3.8 ms, so the differences between the rows are noise. At a third of
the rate on disk, p99 went from 31.3 to 38.3 ms as built. At 90 messages a second it was 7.5 against 7.6.
**Simulated** at 16x16x16 (`toruscast-lab project`), it goes from 42.2 to 45.8 ms, which is 8.5%.

**A wrong guess.** We expected to win most of it back by not letting the two new frames wait for the end of
a turn, and won nothing. Timestamps then showed why. Medians in ms after sealing, at c3289b5:

| fourth `Accept` read | fourth `Accepted` sent | read by the controller | certificates sent | fourth vote | last node decides |
|--:|--:|--:|--:|--:|--:|
| 2.0 | 3.2 | 4.6 | 4.7 | 6.2 | 17.4 |

The time goes by while the frames wait for the *receiver's* next turn. The round trip costs two hops, like
any two hops, and shrinks when hops do.

**We kept prevention, though on 48 nodes it is over the tenth.** It is two hops of 26 on the real machine, one
mechanism answers both problems, and an operator never has to find out which half of the cluster has which
routing table.

## Final votes, and locks in place of a view change

PBFT's view change would have the new controller prove its choice with signed promises. With six neighbours
and two that may lie, an honest controller must sometimes adopt an entry that only one of them names, and no
proof could tell that from a lie. So the controller still chooses alone, as before, and the neighbours only
refuse to *drop* what they have vouched for until four others have disowned it.

Sending the statement before the sync would hide the round trip behind the disk. But a power cut could then
leave a certificate for an entry that nobody holds, and votes would not be final. Three things rest on that: two
other trees confirming a plain copy, a certificate being good for ever, and the trees knowing nothing of
incarnations. Not built.

**The price, which the simulator found in 18 of its first 4,000 seeds.** A liar that vouches for an entry and then
denies it to a restarting controller is locked on it too, once it stops lying. With enough such locks nobody can
release anybody, and at 5244d55 the stream went on. Part of that was our error: with four links a lying controller
has no accomplice within the budget, so two statements are enough for a release. The rest is inherent, as far as
we can see, without a second synced round. Three against three looks the same as a lying controller that wants a
committed entry back. The controller names the locked neighbours, and the operator reimages the former liar. The
simulator does the same, and counts it.

## MACs or signatures

A MAC can be good for one reader and bad for another. So a lying neighbour can make a certificate that cannot be
passed on, and leave a dead or lying controller's last entry delivered at only some nodes. Signatures would close
that. The same benchmark, four alternating runs:

| | p99 ms | cores a node |
|---|--:|--:|
| HMAC-SHA-256 for each reader (df76198) | 35.9 (39.7) | 0.48 |
| Ed25519 under the node key (982aaf9) | 100 (134) | 0.59, which filled the machine |

Every node of that benchmark is a neighbour of five controllers, so it is the worst case. We kept MACs. If one
signature comes to cover a stretch of entries, this is worth measuring again.

## All the defences together

The same benchmark at 51d7501 against 5244d55, four alternating runs. Besides the round trip, this has the RSA
exponent of 65537, the chain of publish ids, the shares and rates, and the check for a vanished log.

| | p50 ms | p99 ms | cores a node | `wire_ratio` |
|---|--:|--:|--:|--:|
| 5244d55 | 17.9 | 23.8 (24.2) | 0.44 | 1.56 |
| 51d7501 | 25.3 | 35.7 (37.2) | 0.50 | 1.58 |

In three profiles of six nodes, two thirds of the added CPU was in libcrypto. We take most of that for the larger
exponent, but did not separate it from the MACs and the hashes of ids. The 48 nodes then use 24 of the 32 cores, so
CPU turns into waiting at every hop.

## Smaller choices

- **The fence names a digest, not a seq.** An attacker can leave empty entries, and rivals of committed ones at two
  honest neighbours, under a higher incarnation. A seq pins neither.
- **The generation is the top of the incarnation.** Then every number that the attacker left is simply lower, and no
  record on any disk has to be rewritten.
- **Every start seals a closing entry, and waits until the trees have delivered it.** That is what keeps a rack
  that came back from a backup from acknowledging a second message under a used seq.
- **A neighbour that lost its disk passes on the controller's copies unconfirmed.** Otherwise a reimaged rack around
  a running controller would have no second tree to confirm them. This [let a controller split the nodes](mended-faults.md), and is gone.
- **A neighbour that is behind gets a narrow window of proposals.** At first it got the full 3 MiB, and the independent
  check took a node beside four controllers to 70.3 MiB. It reached 52.7 afterwards.
- **Only first-hand claims confirm where a stream ends.** In two of 40,000 seeds a repaired liar's last claim confirmed
  the controller's, and from then on the neighbours confirmed it to each other. A borrowed claim is now marked as hearsay.
- **Five answers with one lost disk are enough.** The old rule asked for five that remember. That was slack beyond
  the documented budget, and it kept a controller down beside one dead and one reimaged neighbour.

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### Why it is safe

No two committed entries conflict. There are two arguments, one for each way to spend two faults.

**The controller is honest, and two acceptors lie or forget.** Two of the four that vouched for a
committed entry are honest and remember it, and any five answers include one of them. The best chain is
at least as good as that acceptor's. If it ends in the same incarnation it is that chain or longer. If
it ends in a later one, that incarnation's chain held the entry, by induction. A liar can offer only
chains that the controller signed, and this is true of all of them. So the controller never proposes
a rival, however old its own disk is.

**The controller lies, and so does one acceptor.** Three of the five honest acceptors vouched for a
committed entry. A rival's certificate needs three of them too, so one would have to drop its lock.
A `Release` also needs three of the five, so one of those that vouched would have to disown the entry.
It had vouched before it promised a later incarnation, so it would have to have dropped the entry
first. None can be the first.

An acceptor that has lost its disk counts as the liar here until it has caught up. A liar counts until it has a new node key, and has caught up after that.
In general a lying controller may have 2 × majority − links − 1 accomplices: one with six or eight links, and none with four or an odd number.

### When the controller dies (`termination`)

The acceptors finish its last entries without it. Two acceptors on different axes have a second common neighbour, which forwards `Detour` frames between them. Two on one axis catch up with each other by way of a third.

- Each sends the others its highest certificate once a second. One that lacks those entries fetches them, and votes.
- If its last entry has no certificate, it sends its own `Accepted` round until there are four.
- One that sees three such statements fetches the chain and joins them, just as if the proposal had come late. It first checks the countersignature, and that a quorum of the sentinels hold nothing outside that chain.
- One that restarts votes again for the entries that its log notes as committed.

Four acceptors vouched for whatever was acknowledged or delivered. If one of them has crashed or lies, three are left, and the others join them.
The last entries [can stay undecided](../docs/design/fault-model.md#what-is-not-promised) only if the controller is compromised, or died again in the middle of a restart.

### What is not promised

- **A compromised controller** can have anything delivered within its topics, stop its own stream, and drop its own state, until it is revoked. A topic with [approvals](../docs/guide/approvals.md#what-a-thief-can-still-do) it can only stop.
  While its stream is stuck, a node that restarts may refuse other controllers' keys too, unless `get` names their `--source`.
- **With a lying acceptor** it can have an entry delivered at only some nodes, until it is revoked. With two, which is three faults, it can split the nodes. With four links, or an odd number, one is enough.
  Several acceptors that are on old or empty disks at once count as such liars.
- **A liar that merely stops lying** counts as a fault until [its node key is replaced](../docs/guide/runbook.md#replacing-a-node-key), and it has caught up on a disk that the attacker could not write to.
  No protocol that survives two dead acceptors can do better: two that lie in turn can show each half of the other four a sound controller and two dead peers.
  A machine that is resumed from a snapshot of its memory is such a liar. So is an acceptor that was forced to go on with an old or empty disk.
- **A stolen signing key** forges once four nodes use it. Together with the controller's node key, it is a compromised controller.
- **Past two faults** there is no progress beyond what [spare trees](../docs/design/tail-stalls.md) reach. Three beside a controller stop its stream everywhere.
- **No node is `ready` without [a quorum of the sentinels](../docs/design/readiness.md#without-a-quorum).** A smaller part of the torus cannot tell that the rest has not gone on.
- **A dead controller's last messages** may stay undecided until it is back, if it died again in the middle of a restart. That holds up no settled order, and loses none that had the early answer. A seq that was neither acknowledged nor delivered may be used again.
- **Under overload** every source is delayed, and publishers are [held back](../docs/design/back-pressure.md). A node that cannot take `site_bytes_per_s` counts as faulty.
- **A node cannot catch up beyond retention,** and floods can cut that to under a second unless [the rates are set](../docs/guide/rate-limits.md).
- **A rolled-back disk** shows subscribers less than it once did, until its node has caught up. It never shows anything different, and meanwhile the node is not `ready` and answers no `get`.
- **There is no order between sources, and no secrecy from nodes,** all of which read every message. Nor is there a defence against [floods of connections](../docs/reference/links.md#what-a-hostile-peer-can-cost).
