# Checking the consensus protocol exhaustively

**The problem.** The errors in this protocol need an exact order of events. A promise that yields passed
30,000 seeds and [was wrong](source-recovery.md). Locks and Releases added a second argument for safety,
and new ways to wait for ever. So the protocol was modelled for Spin while it was being built.
[The tests' page](../docs/development/testing.md#the-model) has what is checked, and the numbers.

## Six acceptors, or fewer?

Four acceptors with one fault would be the usual small size. But a lying controller's accomplices, "two
other trees" and the forced recovery all depend on the numbers six, four and five. So the model keeps
those, and saves elsewhere.

- **No queues.** A statement is a bit that stays set, which is also just what a replayable certificate is.
- **No liars.** They are a number that is added to every count.
- **No names.** Spin has no symmetry reduction, so every step ends by sorting the acceptors.
- **No nodes.** What the trees can deliver is computed from what the acceptors may vote for.
- **No decided entries.** The first version kept what each acceptor had decided, and had not finished a
  lying controller's three entries after 2.3 million states. For safety, having decided only makes an
  acceptor refuse more. Without it the same search ends after 0.7 million.
- **Bids apart.** They multiplied the states of the check of progress by about 35. So one check shows
  what they are for, that no acceptor is left with a higher promise, and the others assume it.

Lost disks cost far more than liars, because they have state: with two restarts, 3.5 million states for
one of each, against 24 thousand for two liars. A liar can do all that a lost disk does, so the deepest
searches use liars.

Progress needs no temporal logic. After the last fault every step moves forward, so it is enough to look
at the states in which nothing can move.

## What it showed

No fork within the fault budget. But there were ways to wait for ever. Most turned up while reading the
protocol closely enough to model it, and Spin confirmed them. It found the one with a backup by itself.

- **A deadlock in the first design.** Four acceptors say "committed", the controller logs the entry, and
  a power cut takes their certificates. One of them stays down. The restarted controller sent what it had
  logged only as plain copies, which no tree could confirm, so two acceptors could never stage its closing
  entry. It now proposes logged entries too. The error is `logged-only-as-copies`.
- **Three and three.** Locks can stall a restart beside a dead acceptor in a few narrow cases, which the
  tests' page lists. They were left, since what the locked acceptors are shown is also what a lying
  controller could show them about a committed entry.

It also showed that **a Release is rarely needed.** The four that disown an entry could
commit the closing entry themselves, unless one of them is locked too. With one liar, taking Releases out
changes nothing until the third restart. So random tests will seldom depend on one.

## Amnesiacs

The half weights of this section have since been [replaced](bugs/old-disks-split.md), in the code and in the model.

[Half a voice and a nonce](mended-faults.md#half-a-voice-and-a-nonce) were attacked on paper and in the model while they were being built.

- **No count of entries can end amnesia.** We had asked only whether 1,024 covers what the lost disk had vouched for. But the disk also held a promise, and an
  acceptor disowns entries at any distance ahead. `only-lost-locks-count` splits with one liar and one acceptor that had vouched for nothing.
- **The bound is a sum.** Two amnesiacs do what one liar does. So it is three amnesiacs on six links, and one wherever a lying controller may have no accomplice.
  Eight links were only reasoned about, since the model has room for six acceptors.
- **"One at a time" is not enough.** A marked statement outlives the amnesia. Two reimages add up unless every healthy acceptor has decided the entry in between.
- **It cost a promise.** `progress-with-dead-and-wiped` had held, and failed under the new rule. A locked acceptor that hears three whole statements and a half cannot tell
  a dead neighbour from a slow one that helped to commit its entry. A Release of seven halves restores the promise (`seven-halves-free-a-restart`), and still withstands two
  amnesiacs. But it splits with a liar and one amnesiac (`release-by-seven-halves`). We kept eight, because an operator can end a stall and cannot undo a split. The check now
  excuses a wait only if there is an amnesiac and another acceptor is locked on an abandoned entry. Its old form is the limit `locked-with-dead-and-wiped`.
- **What the model cannot see.** It makes each statement at once. The first code chose the mark when it sent the statement, so a controller that stopped reading
  until the index was decided got a whole statement for the loser. Reading the code found that, and `HeldEntry.GetsNoWholeStatementForTheLoserFromAReimagedNeighbour` guards it.

With amnesiacs that stage and promise like the others, three of them had not finished after 5.6 million states. But an amnesiac can be wiped again and again, so it may as well
make every marked statement at once and keep no disk. That search ends after 0.5 million. Only amnesiacs remember what they have decided, since the nonce's argument rests on it.

## Wrong guesses

All three false alarms were the model's own.

- "A committed entry is in the chain of every later incarnation" is false. An entry of incarnation 1 may be
  committed under incarnation 3's closing entry, while incarnation 2 lacks it. What counts is the incarnation
  of the entry that has the certificate.
- The same alarm came back when four acceptors that had decided such an entry said `Accepted` of it.
- Leaving out decided entries is sound for safety only. An acceptor that has decided the closing entry
  must still say `Accepted` of it, or a power cut stalls the restart.

Spin exits with 0 whatever it finds, and prints `errors: 0` for a search that ran out of depth or memory.
The runner reads the report, and one of its checks is cut short on purpose.

## The searches in full

Messages may be lost, late, reordered or replayed for ever, and any acceptors may be unreachable.

- An **honest controller** restarts with any older log or an empty one, and its earlier runs go on
  beside the later ones. A **lying** one signs any tree of entries, leads as any incarnation, and sends
  plain copies of everything.
- A **liar** says anything to anybody, and offers any chain that was ever signed.
- A **lost disk** comes back empty, or as it was when it vouched for some entry, any number of times. It does not know that.
- With **disks in turn**, every acceptor may lose its disk in that way, once the one before has [caught up](../docs/design/consensus.md#an-acceptor-that-restarts-catch_up-peer_poll). It sees all its peers at one moment, as the code makes sure of, and the
  statements that its new nonce makes useless are taken away then. [A second model](../tests/model/nonces.pml) checks the exchange of nonces behind that, with replays and restarts on both sides.
  A restarting controller counts only [promises that stand at one moment](../docs/design/consensus.md).
- [A third model](../tests/model/restart.pml) has a controller and all its neighbours come back from one backup, and checks [what it asks of the sentinels](../docs/design/consensus.md#the-sentinels-word-restart_check).
- A **late liar** is honest at first, and begins to lie at any moment when that makes no more than two faults.

| assertion | says |
|---|---|
| `agreement` | No two nodes can deliver different entries at one index. It is always checked. |
| `durability` | An entry that can be acknowledged is in the chain of every later incarnation. |
| `freshness` | An acceptor that has answered a peer's run never again lists an earlier one. |
| `catching_up` | A controller from a backup seals no rival of what had settled before its start. |
| `fencing` | Nothing that a revoked controller left beside or past the fence is delivered. |
| `inclusion` | A start that died leaves no sound acceptor with a promise above the next run's. |
| `progress` | Once a start has adopted a chain, its closing entry is delivered, though a power cut takes all certificates and the liars fall silent. Here earlier runs are dead. |

It leaves out windows, retention, rates, renumbering, and what each node below a tree's first does: a
tree is taken to carry that acceptor's vote. So the retraction of a former liar's copies is assumed, and the simulator tests it. Termination is there only as what it allows, which is that
anybody may learn any certificate; that it gets anywhere is not checked. A revocation reaches all the
acceptors at once, and the revoked controller has lost its links.

### What holds

*Entries* are sealed by the first run or by the lying controller, and each restart seals its closing entry
as well. [checks.py](../tests/model/checks.py) has the switches.

| faults | entries, restarts | states | with `--large` | states |
|---|---|--:|---|--:|
| two liars | 2, 2 | 334,334 | 2, 3 | 22,022,115 |
| | | | 2, 2, and a publish after each | 14,937,568 |
| a liar and a lost disk | 1, 1 | 10,725 | 1, 2 | 3,467,871 |
| two lost disks | 1, 1 | 151,486 | 2, 1 | 24,399,712 |
| a lying controller and a liar | 3 in 2 incarnations | 699,512 | 3 in 3 | 19,359,261 |
| | | | 4 in 2 | 36,022,628 |
| a lying controller and a lost disk | 2 in 2 incarnations | 381,722 | 2 in 3 | 10,032,904 |
| a lying controller alone, with the quorums of `fault_budget = 1` | 2 in 2 incarnations | 73,241 | | |
| disks in turn until the restart leads, a liar, and a late liar | 1, 1 | 84,900 | the same, with disks lost at any time | 1,059,419 |
| two disks at a time until the restart leads, and two late liars | | | 1, 1 | 630,365 |
| a lying controller, a liar and disks in turn | 2 in 1 incarnation | 32,321 | 2 in 2 | 5,514,491 |
| | | | 3 in 1 | 4,553,516 |
| a lying controller and disks in turn, on three links | | | 2 in 2 | 80,016 |
| the same, and one disk is put back after an older one | | | the same | 12,604,074 |
| the same on four links | | | the same | 978,704 |
| the same on five links | | | the same | 6,175,940 |
| the exchange of nonces | 3 runs | 1,830 | | |
| a lying controller is revoked, beside a liar; with `progress` | 2, 1 | 15,841 | 3, 1 | 670,672 |
| the same beside a lost disk | | | 2, 1 | 371,815 |
| forced recovery, and a liar | 1, 2 | 108,284 | 2, 2 | 2,583,995 |
| forced recovery, and a lost disk | 1, 1 | 28,557 | | |
| `inclusion`, with two liars and any numbers | 1, 2 | 401,226 | | |
| `progress`, with a liar | 1, 2 | 58,911 | 1, 3 | 3,935,125 |
| `progress`, with one dead, and one wiped that goes on without catching up | 1, 1 | 27,190 | 1, 2 | 7,093,257 |
| `progress`, when the controller and all acceptors restart | 2, 1 | 383,997 | the same, and one stays dead | 61,032 |
| the same with a liar | | | 2, 1 | 21,505 |
| `progress` without a restart, with one dead and disks in turn | 1, 0 | 688 | | |
| the same with two disks at a time, and none dead | | | 1, 0 | 944 |
| the same with all six | | | 1, 0 | 2,933 |
| the same with two disks at a time, and one dead | | | 2, 0 | 264,077 |
| `progress` of a restart, with disks in turn | | | 1, 1 | 3,521,450 |
| the same with one dead, if no disk is lost once it leads | 1, 1 | 262,828 | | |
| likewise with a liar | | | 1, 1 | 63,133 |
| likewise with two disks at a time | | | 1, 1 | 467,461 |
| `progress` when all restart after disks in turn, and one stays dead | | | 1, 1 | 38,098 |

Some searches were given up after three or four minutes, and are not in the list: disks in turn with two entries of an honest controller, with `fault_budget = 1`, and with a disk that is put back on six links; and two disks at a time that are also lost after the restart leads.
That an acceptor [sees its peers at one moment](bugs/old-disk-then-liar.md) is assumed. The one honest tree that [a stale statement](bugs/stale-statement.md) can still mislead is left out, and so is a promise that is inherited on the strength of a bid.

### What it finds

Each of these errors is put back by a `-D` switch, and the run fails unless Spin finds it.

| check | with | breaks |
|---|---|---|
| `tail-signed-again`, as in [the first plan](source-recovery.md) | two liars | `durability` |
| `four-answers`, which is also a forced recovery | two liars | `agreement` |
| `longest-chain-wins` | two liars | `agreement` |
| `old-entries-vouched` | two liars | `agreement` |
| `promise-yields` | two runs at once | `agreement` |
| `vote-before-certificate` | a lying controller and a liar | `agreement` |
| `copies-unconfirmed` | a lying controller | `agreement` |
| `copies-confirmed-by-one` | a lying controller and a liar | `agreement` |
| `lost-disk-passes-copies-on` | a lying controller, and two acceptors that were reimaged earlier | `agreement` |
| `copies-outlast-their-link` | a lying controller, a liar, and one that was repaired earlier | `agreement` |
| `lock-needs-no-release` | a lying controller | `agreement` |
| `release-by-three` | a lying controller and a liar | `agreement` |
| `release-in-same-incarnation` | a lying controller and a liar | `agreement` |
| `three-peers-polled` | a lying controller, a liar and disks in turn | `agreement` |
| `three-peers-polled-for-an-honest-controller` (large) | a liar and disks in turn | `durability` |
| `no-nonces` | a lying controller and disks in turn | `agreement` |
| `promises-outlast-their-run` | disks in turn, a liar and a late liar | `durability` |
| `statements-outlast-their-run` | the same | `agreement` |
| `challenge-is-kept`, `any-poll-is-fresh` (large) | replayed Polls | `freshness` |
| `release-outlasts-its-authors` (large) | a lying controller and disks in turn, on four links | `agreement` |
| `mark-without-a-majority`, `old-locks-stay-vouched` (large) | a lying controller and a disk that is put back, on three links | `agreement` |
| `adopted-past-the-fence` | a revoked controller and a liar | `fencing` |
| `prepare-without-bid` | a liar | `inclusion` |
| `logged-only-as-copies` | a liar and a power cut | `progress` |
| `large-no-release` | a liar and three restarts | `progress` |

It must also find these limits of the protocol as it is.

| check | |
|---|---|
| `forced-with-two-lost-disks` | A forced recovery can fork the stream if two acceptors have forgotten. |
| `lying-controller-and-two-faults` | So can a lying controller with both a liar and an old disk that goes on without catching up, as a forced one may. |
| `lying-controller-and-three-old-disks` (large) | So can a lying controller with three acceptors that catch up on old disks at once. |
| `locked-with-dead-and-a-later-loss`, `locked-with-dead-and-a-later-wipe` (large) | [A stream waits](bugs/lock-beside-a-reimaged-neighbour.md) if one acceptor is locked on an entry that has lost, a second is dead, and a third has yet to catch up. |
| `power-cut-with-two-dead` | After a power cut, nobody catches up beside two dead acceptors. |
| `locked-with-two-dead` | A restart waits if the acceptor that did not answer is locked, and two that did answer then die. |
| `locked-with-dead-and-rolled-back` | It waits beside one dead acceptor, if a backup leaves two others locked on an abandoned entry. |
| `locked-after-forced-recovery` | It waits likewise if the two that a forced recovery left out are locked, and another dies. |

In the last three, only three acceptors can vouch and only three can disown, until a dead one returns.

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### The model

    tests/model/run                       # part of `make test`: under a minute on two cores, 200 MB each
    tests/model/run release-by-three      # one check, with its counterexample
    tests/model/run --large               # about half an hour of CPU, and up to 7 GB for each job

[The model](../tests/model/consensus.pml) is [the consensus protocol](../docs/design/consensus.md) written again in Promela, and Spin visits every state of it.
It has the real six acceptors, but only a few entries and restarts. **Nothing ties the model to the code, so change both together.**

Amid liars and lost disks, it checks that no two nodes deliver different entries, that nothing acknowledged is lost, and that a restart finishes.
Switches put known errors back, and the run fails unless Spin finds each. It leaves out windows, retention, rates, renumbering, and the trees beyond the acceptors.
[checks.py](../tests/model/checks.py) lists the searches, and [the journal](model-checking.md#the-searches-in-full) has their sizes and assumptions.
