# Checking the consensus protocol exhaustively

**The problem.** The errors in this protocol need an exact order of events. A promise that yields passed
30,000 seeds and [was wrong](source-recovery.md). Locks and Releases added a second argument for safety,
and new ways to wait for ever. So the protocol was modelled for Spin while it was being built.
[The tests' page](../docs/testing.md#the-model) has what is checked, and the numbers.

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

The half weights of this section have since been [replaced](bug-old-disks-split.md), in the code and in the model.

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
