# The simulator, and what it found

A controller's recovery was reasoned on paper only, and the failures that break such reasoning need
five or six events in the right order. Real processes reach that about never. So the daemon's own
`Node` and `Log` run in a [deterministic simulator](../docs/development/testing.md), written apart from them.

## Bugs in the system

None showed in the first 300 seeds. All but the tenth have a scripted test, in
`tests/sim/regression_test.cc` or, for the fifth, in `tests/log/store_test.cc`.

1. **A wiped node said `ready` with nothing.** Its controller, wiped too and still recovering, told
   its trees that the stream was empty. A recovering controller now says nothing of its extent, and
   nor does a neighbour that forgot speak for a silent one.
2. **An abort when retention overtook a hole.** Trimming moved the log's `next` past a damaged entry,
   and the protocol then appended that entry. A stream now follows the log before it decides.
3. **Two starts were granted one incarnation**, on a ring. The quorum was sized to meet the
   neighbours that staged an entry, but not to meet another quorum. For six links and a budget of two
   both need five, which hid it; with a budget of 0 it would have been three of six. The controller
   signed two entries for one place, and its stream stalled for good.
4. **A controller could not fill a hole in its own log.** It had decided on four neighbours' word, and
   one of them then lost its disk, so no majority could bring the entry back. It had fetched the entry,
   and did not use it. It now takes what leads, hash by hash, to an entry that it still has.
5. **Skipping a gap made a neighbour `forgot`.** It dropped its staged chain, and enough of those
   leave a controller unable to recover although no disk was lost. The chain now stays.
6. **A neighbour was shut out** (4 seeds of 30,000). It alone had promised a high incarnation to a
   start that died; the controller lost its disk, recovered without it under a lower number, and was
   refused by it from then on. That silently took one fault from the budget. The first answer was an
   alarm, until the seeds showed the stall. Letting the neighbour force a new recovery would hand two
   liars a way to stop the stream. The second answer let a promise to a run that never led yield to the
   run that is on the link. That was unsafe, and [bids](source-recovery.md) have replaced it.
7. **A node that was behind became `ready` by losing a link**, since the lost tree's head went with it
   (1 of 30,000). Heads now outlast links.
8. **A publish was sent twice** (1 of 30,000). The fix for 4 caused it: entries that followed a filled
   hole were decided where the controller did not note their publish ids.
9. **A neighbour with a hole never voted for the entry in it** (seed 38,821), if the controller sent
   that entry to be staged: it lay before the newest entry, so it was dropped as old news.

10. **A parent that had trimmed the start of a child's window went silent** until the child's next
    tick. This was why a delivery could take 210 ms; now the slowest of 30,000 seeds takes 13 ms, and
    the bound is 100 ms and not 250. We first let the parent step over what it had trimmed. That broke
    its account of the child's lane, and four seeds blamed a healthy node. Now the two tell each other
    at once.
11. **A neighbour that skipped a gap never voted for the next entry**, if that had already come to be
    staged: it followed nothing, and was not sent again. With two faults the stream stalled
    everywhere (1 of 30,000). After a skip the neighbour has the controller start over.
12. **Silent trees counted as saying that the stream is empty** (1 of 70,000), so a rolled-back node
    was `ready` with nothing. Now a majority must say that it has everything.
13. **A lie outlived its liar** (1 of 70,000). A node with a hole passed on a forged copy of an entry
    that it held beyond the hole. Once the hole was filled it never sent the true one.

Two limits of retention stay, and are in the documentation.

## Making it sharp

The first version caught most of the planted bugs within 60 seeds. The subtle ones showed
how blunt it was:

| planted bug: first seed that catches it | first version | with rationed links | with two-faced liars |
|---|---|---|---|
| acknowledged when three have staged | 396, on a ring | 10 | |
| recovery quorum of three | 774, on 2x2x2 | 24 | |
| longest chain wins | none of 2,000 | 434 | 509 |
| recovery quorum of four | none | none | 284 |
| old incarnation relayed | none | none | none |

- The first ambush gave a recovery about 40 round trips. A controller waits 300 ms for a missing
  neighbour, so it seldom finished one without all six. Faults now sometimes outlast every timer.
- Delaying a link does not split an old tail from the entry that closes it, since both leave in one
  step. A link can now hang after a chosen number of `Stage` frames.
- Healing hides recovery bugs: once one node has decided, all soon have, and the controller is told
  by majority. The liars have to help an entry along and keep it from the controller.
- The last bug fell only to liars that offer exactly the proposal that has lost its place.
- Shards blunted it unnoticed. A flood of pieces weighed a quarter of what it had, and a lane with no
  bound passed 2,000 seeds. Floods now carry as many bytes as before, and seed 129 catches it.

## Where the simulator itself was wrong

- It started the clock on a calm while delayed frames, slow commits and news of broken links were
  still under way, and took a controller for recovered when only its stream said `ready`.
- It blamed the log for entries lost to rot that struck while the node ran.
- Its witness forgot a neighbour's own vote once the staged entry was dropped, and did not count
  an entry that came to be staged but fell in a hole.
- It waited for a subscriber to see an entry that has no messages.
- It demanded progress in the two cases of short retention that are now stated as limits, and held
  a cluster that fell behind retention again and again to the bound for doing so once.

The changes for that last point excused too much. A stranded stream excused all others, any node's
skip restarted the clock for all, and short retention was never tried with nodes that were behind
when the lasting faults began, which hid bug 11. Now the clock never restarts, and a stream is excused
only if it has stalled and one of the limits is seen to hold for it.

A second reading found two excuses still too wide. Any neighbour that had trimmed excused a stream,
even a faulty one, and whether or not the budget was spent. And any rogue, even a mute one, could
blame its neighbours unchecked. Both were narrowed, and 30,000 seeds still passed. What is left of
the second is needed: without it seed 483 fails, and without false windows and garbling as well,
10,000 seeds pass.

## A controller as the fault

An outside review found seven holes that 100,000 seeds had passed. Every one lay outside what the seeds
could do: their controllers were honest and always came back, their liars changed only the fields that
somebody had thought of, and their signatures were a checksum. So these became faults like any other.

- **Schemes, and not only noise.** To take back a committed entry, an attacker needs about ten frames
  in the right order, with the right proofs. So it runs scripts whose subsets, numbers and pauses are
  drawn at random, and mixes them with noise. The daemon's own code runs on beneath it, for the other
  sources.
- **Check the vote, and not only the delivery.** Two committed rivals become two deliveries only if a
  liar then tips the trees just so. The witness now compares the acceptors' votes themselves.
- **Mutation goes through `fields()`**, the list that the codec uses, so a new frame or field is
  covered without a change here. What a byte string holds is told by trying to decode it.
- **The RSA keys have 2,050 bits.** With 2,048, one signature in two hundred begins with a zero, and
  that entry must then be the tip in a recovery beside the right liar. Two more bits make it one in
  three. Grinding an honest controller's entries was the other way, and would have needed a hook in it.
- **Even so, the second signature was caught by luck**, in one seed of 2,000 and then in none. It does
  harm only if three acceptors are locked on the true entry. The witness now objects as soon as a
  controller proposes one header under two signatures.
- **The first revocations read the fence once.** In 10 seeds of 12,000 the acceptors were still finishing
  the attacker's last entry, and nodes delivered past it. Waiting five seconds hid that, but no wait helps
  against an accomplice. The seeds now move the fence as the runbook does, in about one revocation of 25.
- **The check for readiness compared seqs**, and so took a node that lacked only an empty entry for one
  that had everything (2 seeds of 12,000). It now compares indexes.

The new seeds found two bugs in the system. **With three links, termination could not finish** (1 seed
of 100,000). Two acceptors that face each other are a majority there, but they have no detour between
them, and the third passed on only statements to which it could add its own. It now passes on all.

The second showed in 1 seed of 20,000. **A controller trimmed entries that it had
acknowledged and that no node had decided.** After a power cut only three honest acceptors held them,
which is too few to certify them again, and the restarted controller could not propose what it no longer
had. The messages were never delivered, and the stream stopped. Holding retention back until the entries
are settled would let a long recovery fill the disk with the other sources' entries. So the controller
fetches them back from its acceptors, by the hash chain.

The planted bug of one disk backlog for all sources had stopped failing its test, since an acceptor now
stages before it decides. A second test looks at nodes that only deliver.

## What the seeds do, and past sweeps

It leaves out TLS, sockets, threads and the client protocol, which the [lab](../docs/development/lab.md) tests on real
processes. One seed in eight signs with RSA or Ed25519, under [fixed keys](../lab/sim/test_keys.h), and
the others with a keyed checksum. The acceptors' MACs are always real. In one seed in eight the messages are also kept as state.
No seed checks the state's own values. All times here are simulated.

### Faults

A seed is one or two storms, each followed by a calm.

| on | |
|---|---|
| processes | pause; kill; power loss of a node, a controller's rack, a block or everything |
| disks | torn and reordered unsynced writes; death in a commit or in recovery; failed sync; full; slow; wiped; rolled back; flipped bits; a lost file; retention of a few entries |
| links | reset, with the ends noticing at different times; cut; partition; one-way delay; full queues |
| boxes | a block, a ring or a plane is dead, paused, cut off or slow |
| rogues | `lie`, `spray`, `mute` and `ask-spares`, with and without the controllers' keys: the same code as `toruscast-lab rogue` |
| tricksters | false windows, ranges, promises, tips, fetches, progress, locks, disownings and gossip; false pulls, answers to pulls, claims of backlog and credit; MACs that convince only some readers; withheld and garbled frames; floods; votes for entries of dead incarnations, all of which they know |
| spare trees | liars at a spare's root; one forgery or replayed entry in every family at once; copies into closed lanes and into families that do not exist; windows that flap and call any entry overdue; false heads |
| mutations | a trickster [changes any one field](../lab/sim/mutator.h) of any frame, also inside an entry, a signature, a proof or a `Detour`, or spells a signature in another way |
| ambush | a controller restarts up to eight times running. Each time its entries reach only a few neighbours, and those are cut off from its next recovery |

After a calm, a controller itself may be the fault. That needs a fault budget of one or more, and is
left out where retention is short or keys are stolen.

- **It dies for good**, and one more node with it if the budget is two. Entries are under way, and some
  of the two nodes' links are slow or hang, so that they die in mid-send.
- **It is compromised**, in a storm or in clear weather, alone or with an accomplice that votes for and
  attests anything. The attacker runs [schemes](../lab/sim/byzantine_schemes.cc) at random. It
  equivocates, takes back what it has committed, withholds and replays certificates and releases,
  replaces plain copies, claims false ranges, plants entries and numbers, floods, signs flawed entries and stretches,
  and sends any frame with any field changed.
- **Then it is revoked.** Another controller pushes [the revocation](../docs/guide/revocation.md) while the attack goes on, or it is installed in a stop.
  All the while the accomplice offers the attacker's entries and certificates. No node may have decided an entry past the sentinels' fence, so no node is left `forked`.

About half of the seeds then **lose a box** for as long as the checks take, with as many liars elsewhere
as the budget covers, often at the roots of spares. A node may restart or lose its disk meanwhile, and a
storm may follow before the box returns. One seed in sixteen has a larger shape, up to 5x5x5.

One seed in four ends with an **overload**. The cards, links or cores of two nodes, of a box or of all nodes can take from
an eighth to nine tenths of the load, for 50 ms to 4 s, and in half of these seeds other faults strike meanwhile. Every safety check stays on, and
once the limit is lifted all nodes must catch up within the usual bound. Seeds demand no goodput while the limit lasts.

### The budget

Any number of crashes, pauses, cuts and liars without a signed entry may cost time, never a right
answer. So may any damage to disks that are not beside a controller, its own included. The rest is
counted ([lab/sim/budget.h](../lab/sim/budget.h)), from one calm to the next. With six links:

- For each controller, **at most two** in all of: its neighbours whose disk was wiped, rolled back or
  damaged, and liars *anywhere* that replay entries it once signed. Two such liars far away do as
  much harm as two neighbours: with the votes of two neighbours that later forget, they make four.
- **With stolen keys, at most three** such nodes, and no controller restarts. `tests/sim/false_tip_test.cc`
  plays restarts beside a thief. Three may stall a node; two may not.
- **A compromised controller has at most one** such node beside it, and counts as one of the two for
  every other controller. With an odd number of links, or a fault budget of one, it has none.

### What is checked

Always:

- Whatever any node decides is what a client sent, in order, and the same as every other node ever
  decided for that place. A publish id is sent once, also where retention is short.
- A compromised controller may sign what no client sent, but nodes still agree on it. Past the fence
  they decide only entries of the new generation.
- An acceptor's vote is final: no other acceptor ever votes for a rival of
  that entry, and no node decides one. This shows a fork before any liar has made use of it.
- An honest controller never proposes one header under two signatures.
- More than half of the trees of **one family** had carried it there, and in a spare family a copy from
  the root is not counted. A node passes on only what it has decided, or what its parent in that family
  and tree gave it. A witness beside each node counts for itself.
- What a subscriber was shown is still there after a power cut, and reads back the same.
- An acknowledgement names the message's true seq.
- The tallies of all families together stay within their memory, and no node goes on sending to a full link.
- No node counts a bad frame against an honest one, unless it has been a trickster itself or has asked
  for every spare. Those may ask in a false window for what they then refuse.
- No node skips while a majority of its trees could still supply its next entry from honest nodes' logs,
  those of nodes that are down included. A hole, or a controller's skip in its own stream, gives up no entry that they could supply. With short retention a seed ends with a node that has to
  skip, while some of its parents lie about what they keep and others stall.
- No two nodes adopt different manifests of one version, nor one that the site has not signed or no controller has published. The sentinels never give so many votes that liars could complete two certificates.
  No node is fresh without a version once its push has returned. Half of the seeds push changes, rival drafts and false certificates amid their faults, and `tests/reconfig` aims its faults at the vote.
- No node skips unasked, or says `ready` while it lacks an entry that every node once had.

In a calm, either with no faults or with as many lasting ones as the budget covers, every healthy
node is ready and has everything **within 5 s**, and then has a new message **within 100 ms**. Links
and disks take up to 2 ms. While faults last, a stream is exempt if its controller has yet to recover
and lacks the five neighbours that this takes, or if it and a neighbour have both lost their disks.

The same holds for the other sources while a compromised controller attacks, and for its own source
once it has been replaced. Two more things must be so within 5 s:

- When a controller has died for good, every healthy node has all that any node has decided or
  acknowledged, and is ready.
- When a compromised controller has fallen silent, the same. If a neighbour helped it, some nodes may
  lack its last entries, and only the others must be ready.

While a box is out, [a model of the rule](../lab/sim/box.h) names the nodes that can still decide each
source. They must be ready and have everything within 5 s. After a silence of up to 3 s they must have a
new message within 100 ms, or within 5 s if the box is only slow or there are other faults, since those may
help with one entry and not with the next. Seeds with short retention check only safety here.

### Past sweeps

Before there were spare trees, at ab8d50c, seeds 0 to 99,999 broke no promise, in 8.0 million messages and about three hours of CPU.
In them 30,301 controllers died for good, and 45,271 were compromised and replaced. 13 seeds ended stranded
and 17 had a stream excused (see below), and 60 needed a locked liar reimaged. The slowest catch-up took
4,814 ms, and the slowest new message 17 ms. The 5,671 pairs and the run at full size broke none
either.

With stricter checks, two of the seeds 200,000 to 239,999 then [failed](lying-controllers.md#smaller-choices).
At e311f5e, which has the fix, none of them did.

With spare trees, at 20ff07e, seeds 0 to 29,999 broke no promise, in 2.9 million messages. They took out 14,567
boxes, and 8,594 of the seeds needed a spare, for 270,973 decisions. 5 ended stranded, 5 had a stream
excused, and 21 needed a liar reimaged. The slowest catch-up took 3,851 ms. An earlier run had found
[a node that never became ready](simulating-spare-trees.md).

At 3e7cee7, seed 3025 was the only one of 12,000 to fail. A repaired liar's copy had waited in its lane, and later confirmed a compromised
controller's. Such copies are now [retracted](mended-faults.md).

### The limits, with their seeds

- **Retention must outlast a difference between a controller's neighbours.** A controller that was
  down for longer than retention comes back by itself if a majority of its neighbours have decided
  its last entry. But it needs the entries on which they differ, and if the few that had those have
  trimmed them, it stays `recovering` until the operator [seeds its neighbours](../docs/guide/runbook.md#toruscastcontrollerrecovering).
  The simulator checks safety up to there, and counts the run as *stranded*.
  If it is stranded only while lasting faults are present, the run counts as *excused*.
- **About one in a thousand of the seeds with a short retention misses a bound on time.** That was 1 of the 2,000 from 1000000400000 on, and none broke another promise. In those and in earlier sweeps we saw these kinds:
  - A cornered node's wait comes on top of its parents' skips, and it is ready a few tenths of a second too late (1000000400145).
  - Beside two faulty neighbours, a controller says for a moment that too few have answered it (1000000403955). The cause is not established.
  - A client's backlog of large messages drains at the guaranteed rate, while nodes skip again and again (1000000200257). That seed passes, but failed under small changes of timing.

  Changes of timing move these from seed to seed. `sim_known_issue` runs seed 1000000400875, in which a controller on a ring of five answers its client too late, and is expected to fail. Three of its five sentinels have lost their disks, which leaves too few to [end their doubt](../docs/design/quorum.md#a-sentinel-that-has-lost-its-disk).
- **A message may wait over 100 ms just after an outage.** Seed 3430 did so at 7ed0818, and has not since. Its controller had probably been held back by a round of back-pressure that began during the outage.
- **The storms do not reach [the backstop](../docs/design/back-pressure.md#the-rule).** Their logs keep either everything or less than 1 MiB. The worlds in `tests/sim/back_pressure_test.cc` do.
- **To a node that is behind, a neighbour that has trimmed is a fault.** If that takes its faults past the budget, the node
  [asks to leap](../docs/design/protocol.md#gaps-gap_policy) after 3.5 s. The simulator then allows it three times the usual bound, and does not excuse it.
- **A neighbour that has restarted is a fault** until it has heard from four of the other five. Beside two lasting faults the stream need not move. If it waits after two neighbours have been down, lied
  or lost their memory in that storm, or one where it needs all the others or the budget is one, the simulator forces it as an operator would, and counts the run.
- **A promise that a compromised controller leaves with a few neighbours** can keep the others from catching up. This is [an open bug](bugs/promise-that-few-have.md), which the simulator does not excuse.
  At c5938a5 it stalled seeds 2071 and 4663, both with five links, and no other seed from 2001 to 12000 failed. Nodes now stay `ready` beside such a promise, and both seeds pass.
- **Rival locks that a compromised controller leaves** keep restarted neighbours from catching up, [as they must](../docs/design/consensus.md#an-acceptor-that-restarts-catch_up-peer_poll). If that silences too many trees, the simulator does not ask that nodes are `ready`, but only that they have every message.
  It asks no more where too many neighbours hold an entry that may have been acknowledged. Its summary counts the runs that stopped waiting on either excuse, and those that needed the first.
- **A former liar can stay locked.** See [when a restart waits](../docs/design/fault-model.md#when-a-restart-waits). If a
  lock can be neither released nor done without, and its node has lied or lost its memory in that storm, the
  simulator seeds the node as an operator would, and counts the run.

### The seeds and tests that caught each planted bug

The seeds change with the code; these are for
commit e6eea04. In [a later full run](changed-tests.md#planted-bugs-that-got-through) the highest were 1327, for `recovery-quorum-of-three`, and 1150, for `old-incarnation-vouched-for`.

| bug | seed | shape | caught as |
|---|---|---|---|
| `majority-of-three` | 0 | 3x3x3 | no majority |
| `copy-from-a-non-parent` | 0 | 3x3x3 | non-parent |
| `a-spares-root-is-believed` | 0 | 3x3x3 | non-parent |
| `families-share-a-tally` | 0 | 3x3x3 | no majority |
| `undecided-copy-passed-on-in-another-family` | 0 | 3x3x3 | non-parent |
| `no-signature-check` | 35 | 4 | two contents |
| `no-replacement-of-copies` | 8 | 3x3 | stalled |
| `no-relaying-of-undecided-copies` | 0 | 3x3x3 | stalled |
| `no-bound-on-a-lane` | 1889 | 2x2 | memory |
| `ready-before-catching-up` | 138 | 3x3x3 | falsely ready |
| `a-liar-widens-a-gap` | 84 | 3x3x3 | gap too wide |
| `delivery-before-the-sync` | 43 | 3x3x3 | not durable |
| `relay-before-staging` | 0 | 3x3x3 | two votes |
| `accepted-before-the-sync` | 24 | 3x3 | two votes |
| `vote-before-the-certificate` | 0 | 3x3x3 | two votes |
| `acknowledged-when-three-have-staged` | 2 | 3x2x2x3 | two votes |
| `reused-seq` | 2 | 3x2x2x3 | stalled |
| `recovery-quorum-of-three` | 436 | 2x3 | stalled |
| `recovery-quorum-of-four` | 1150 | 3x4x4 | two votes |
| `longest-chain-wins` | 59 | 4x4x4 | stalled |
| `signature-without-its-leading-zero` | 99 | 2x2x3 | two signatures |
| `controllers-copies-passed-on-unconfirmed` | 5 | 2x3 | two votes |
| `controllers-copies-confirmed-by-one-tree` | 56 | 3x3x3 | two votes |
| `controllers-range-believed` | 0 | 3x3x3 | stalled by a compromised controller |
| `lock-dropped-without-a-release` | 14 | 3x3x3 | two votes |
| `release-from-the-same-incarnation` | 102 | 3x3x3 | two votes |
| `release-by-three` | 169 | 4x4x4 | two votes |
| `no-termination` | 59 | 4x4x4 | lost without its controller |
| `no-fence` | 4 | 8x5 | stalled |
| `generation-not-checked` | 0 | 3x3x3 | stalled |
| `restart-forgets-publish-ids` | 2 | 3x2x2x3 | sent twice |

| bug | scripted test |
|---|---|
| `a-lost-disk-passes-on-the-controllers-copies` | `ReimagedAcceptor.DoesNotPassThemOnWhileItCatchesUpEither` |
| `promises-of-different-times-add-up` | `StalePromise.OfAllSixDoNotCountUntilFiveAreConfirmed` |
| `copies-outlast-their-link`, `a-retraction-is-not-passed-on` | `RepairedLiar.DoesNotHelpTheNextLiarToSplitTheNodes` |
| `certificates-outlast-a-revocation` | `CompromisedController.LeavesNoCertificateToUseWhileItsNeighboursAreRolled` |
| `old-incarnation-vouched-for` | `ManyRestarts.ThatDoNotFitAreEndedByARevocationAsTheStatusSays` |
| `a-thiefs-tip-is-adopted` | `FalseTip.AMessageUnderAStolenSigningKeyIsNotAdopted` |
| `inherited-locks-wait-for-a-statement` | `ThreeHoldersAndAPromise.GetTheirMessagesDeliveredIfTheyKeepRunning` |
| `windows-reopened-without-a-limit` | `AttackOnARelay.ClosingAndOpeningWindowsWithoutEnd` |
| `the-log-is-read-without-a-limit` | `AttackOnARelay.ReopenedWindowsDrawOnTheReadBudgetToo` |
| `unknown-family-taken-for-a-spare` | `SpareForgery.AFamilyThatDoesNotExistDecidesNothing` |
| `requests-for-spares-are-not-passed-up` | `Spares.ARequestClimbsItsOwnPathAndNoOther` |
| `a-request-opens-every-lane` | `ScarceMemory.ALiarThatAsksForEverySpareIsServedAlongItsOwnPathsOnly` |
| `spares-open-without-a-wait` | `Spares.CostNothingWhileNobodyWaits` |
| `one-neighbour-stretches-every-timeout` | `ShardsBesideASlowController.ALiarHoldsNoOtherSourceFarBehind` |
| `two-neighbours-stretch-every-timeout` | `RoundTrip.IsNotRaisedByTwoLiarsThatExaggerateAndAnswerLate` |
| `a-pause-counts-as-a-round-trip` | `RoundTripAcrossAPause.RisesLittleAndNotForLong` |
| `pulls-ignore-the-round-trip` | `PullsOverLongHops.AreSeldomRepeated` |
| `entries-are-never-pulled` | `SpoiledShards.FromThreeTreesRaiseAnAlarm` |
| `a-current-node-declines-parity` | `ShardsWithout.TwoNodesCostNoTimeNoPullsAndNoSpares` |
| `a-pulled-entry-is-not-checked`, `a-pull-is-never-repeated` | `PullsBesideLiars.EveryMessageArrivesInTime` |
| `liars-stretch-the-pull-timeout` | `Pulls.SuppliersThatGrowSlowerByDegreesDelayNobodyForLong` |
| `two-liars-claim-a-backlog` | `LinkSchedulerTest.ANodeIsCongestedOnlyIfMoreLinksAreFullThanMayLie` |
| `bare-votes-never-get-their-shards` | `Shards.FollowBareVotesOnceANodeAsksForThemAgain` |
| `links-ignore-their-credit` | `LinkSchedulerTest.SendsOneWindowAndThenWaitsForCredit` |
| `spares-ignore-the-round-trip` | `JitteryNetwork.OpensNoSparesForAQuietSource` |
| `spares-close-although-they-help` | `Spares.AnOutageCostsABusySourceOneDelay` |
| `some-macs-are-late` | `LoadedTorusWithMacs.EachNodeChecksUnderOneSignatureInTwenty` |
| `idle-links-are-not-pinged` | `StalenessWhileIdle.CostsOnePingASecondAndIsNoticedOnceThreeLinksAreSilent` |
| `three-trees-confirm-an-arrival` | `RollCall.ThreeLiarsCannotVouchForAPausedNode` |
| `spares-never-close` | `Spares.CloseOnceTheOutageIsOver` |
| `no-bound-on-the-spares` | `ScarceMemory.IsNotExceededWhenEveryLaneIsFlooded` |
| `no-memory-for-the-spares` | `ScarceMemory.StillSurvivesAnOutage` |
| `commit-to-a-vanished-segment` | `PosixDiskTest.NothingBecomesDurableOnceTheLogHasVanished` |
| `recovery-stops-short-of-the-fence` | `CompromisedController.ItsSuccessorWaitsIfNoNeighbourHasTheEntryAtTheFence` |
| `a-tip-inside-a-gap-is-ignored` | `RecoveryAfterAGap.AdoptsNoChainThatATipInsideTheGapOutranks` |
| `one-disk-backlog-for-all-sources` | `Flood.TwoFloodersLeaveItThatShareAtNodesThatOnlyDeliver` |
| `neighbours-enforce-no-rate` | `Flood.NeighboursHoldAFlooderToItsBytes` |
| `neighbours-pay-only-for-what-they-stage` | `Flood.LeavingOutEachNeighbourInTurnGainsNothing` |
| `no-cap-on-a-neighbours-debt` | `Flood.ANeighbourThatHasCaughtUpOnHistorySoonStagesAgain` |
| `false-floor-passed-on-by-a-holder` | `Gap.AParentThatHoldsTheEntryDoesNotPassOnAFalseFloor` |
| `damage-moves-the-window-back` | `OldDamageTest.WhatTheNeighboursHaveTrimmedBecomesAGapAndTheStreamGoesOn` |
| `backfill-is-not-forwarded` | `BackfillOnARing.NeighboursThatAreBehindPassTheRequestUpTheirTrees` |
| `backfill-takes-any-entry` | `BackfillTest.TakesOnlyTheBytesThatTheNextEntryNames` |
| `trimmed-entries-never-proposed` | `RestartedController.ProposesAgainWhatItHasTrimmedAndOnlyThreeAcceptorsHold` |
| `retention-takes-publish-ids` | `Retry.AfterTheControllerAndEachNeighbourAreReimagedInTurn` |

`SCRIPTED` has the rest.

### How rates and costs are modelled

| limit | how it is modelled |
|---|---|
| a link's rate | Each direction of a link is a first-in, first-out queue. |
| a node's rate | All the links into a node then share one more such queue, as they would a network card. A frame pays 4 bytes for its length, and 88 for each write and for each 9,000 bytes. |
| cores | A turn costs 30 µs, and each frame that it reads or sends 1 µs and 1.5 µs a KiB. It waits for one of its computer's cores, and frames wait in the socket meanwhile. |

A node whose work has a cost also rests between turns when its pacer says so. The costs are round guesses, and the
[journal](simulating-overload.md) compares the results with real daemons. No packet is lost, there is no congestion window,
and a disk has no rate. A link has room while less than its socket buffer is under way.

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### The simulator

    build/bin/toruscast-lab sim                       # 2,000 seeds, on all cores
    build/bin/toruscast-lab sim --early-answers       # the same, with orders acknowledged before they settle
    build/bin/toruscast-lab sim --level 2             # the same, before the rise to level 3
    build/bin/toruscast-lab sim --seed 321 --trace    # one seed, every event
    build/bin/toruscast-lab sim --seeds-from tests/sim/failed_seeds.txt    # the seeds that once failed
    build/bin/toruscast-lab sim --seed 1000000000000 --seeds 2000          # from there on, every seed has a short retention
    build/bin/toruscast-lab sim --seeds 400 | grep fingerprint             # the same before and after a change that only moves code
    build/bin/toruscast-lab sim --pairs               # every pair of faulty nodes and cables on 3x3x3
    build/bin/toruscast-lab sim --full-size           # 16x16x16 with 40 sources; needs 4.0 GB

The simulator runs the daemon's own protocol and log, with a whole cluster in one thread, over a simulated network, clock and disk.
A seed picks the shape, the traffic and the faults, and replays exactly on the same commit. It leaves out TLS, sockets, threads and the client protocol,
which [the lab](../docs/development/lab.md) tests. For a question of your own, script a [`World`](../lab/sim/world.h), as `tests/sim` does.

A seed plays one or two storms of faults, each followed by a calm. Nodes pause, die and lose power. Disks tear writes, fill, rot and are rolled back. Links and whole racks are cut off or overloaded.
Liars [change any field of any frame](../lab/sim/mutator.h), and controllers are [compromised](../lab/sim/byzantine_schemes.cc) and revoked. [budget.h](../lab/sim/budget.h) keeps all this within [the fault model](../docs/design/fault-model.md). Each seed ends by publishing large values among such faults. If it keeps state, every node is then asked for a key.

- **At every step** it checks that nodes decide only what a client sent, in order, by a majority, and alike. Whatever is acknowledged must be on a quorum, with its large value. It also checks durability, publish ids, the bounds on memory, skips, `ready` and the manifest.
- **In a calm** every healthy node must be ready and have everything within 5 s of simulated time, and must then get a new message within 100 ms.

[The journal](simulator.md#what-the-seeds-do-and-past-sweeps) has every fault, check and exemption, and the past sweeps.

### Rates and costs

By default a simulated link has no limit on its rate, and work takes no time. `WorldOptions` and `replay` can limit each link, each node's network card, and its cores:

    toruscast-lab replay bench/overload/steady.toml --without-faults --mbit 100 --rate-scale 1.5 --from-s 1
    toruscast-lab replay bench/overload/steady.toml --without-faults --duration-s 3 --cores 1 --nodes-per-computer 16

These play a scenario's traffic, and print the goodput, the bytes on the wire and the latency. Their costs are [round guesses](simulating-overload.md). No packet is lost, and a disk has no rate.

### Limits that it found

- **Retention must outlast a difference between a controller's acceptors.** If the few that had its last entries have trimmed them, the stream is *stranded* until an operator [seeds the others](../docs/guide/runbook.md#toruscastcontrollerrecovering).
- **About one in a thousand of the seeds with a short retention misses a bound on time.** Changes of timing move this from seed to seed. The test `sim_known_issue` plays one, and is expected to fail.
- **To a node that is behind, a neighbour that has trimmed is a fault.** Past the budget, the node [asks to leap](../docs/design/protocol.md#gaps-gap_policy) after 3.5 s.
- **Some restarts [wait for an operator](../docs/design/fault-model.md#when-a-restart-waits).** The simulator forces or seeds the node as an operator would, and lists the seed apart from those that recovered by themselves. With `--unaided` such a run fails, which the test `sim_known_waits` expects.

### Planted bugs

`tests/planted/run` makes each of [these small changes](../tests/planted/bugs.py) in a copy of the source, and reports a seed that catches it. It starts from the programs in `build/`.
It tries [the recorded seed](../tests/planted/seeds.txt) first, and then searches 2,000. `--record` notes the seeds that it finds.
A bug that needs an exact order of events names a test in `SCRIPTED` instead. CI runs a few with `--sample`.

A comment `// planted: NAME` marks the statement that a bug changes. Keep it directly above that statement, which may move to any file in `src/`.
If the statement's shape changes, `tests/planted/run --fit` fails in `make test`, and the bug needs a new pattern.

`tests/standby` hands a topic from one controller to another amid faults, and checks that all writes which were acknowledged or read follow from one another. `TORUSCAST_TAKEOVER_SEEDS` gives it more than its 16 seeds.
