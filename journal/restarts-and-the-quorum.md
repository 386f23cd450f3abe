# A controller asks the sentinels at every start

**The problem.** A block that came back from one backup, and ran before it had met the rest, [acknowledged seqs that were taken](bugs/restored-block.md). On 4x4x4 it gave out seq 2 while the rest had 7.
Its 27 nodes can decide by themselves, and see just what they would after a power cut. A [wait of 0.7 s](bugs/restored-past-retention.md) for the rest to dial helped only if the rest was up and quick.

**The rule.** A controller seals nothing until a quorum have named nothing outside the chain that it would adopt, and takes no publishes until its closing entry has settled. [The manual](../docs/design/consensus.md#the-sentinels-word-restart_check) has the details.

## What each part is for

`tests/model/restart.pml` has 16 sentinels, of which five lie or are rolled back. The rule holds in all its 6,120 states. Each row takes one part away.

| without | what happens |
|---|---|
| the first check | The block seals a rival of settled entries. It acknowledges nothing, but it has forked, and somebody must replace its folders. |
| the dating of statements | The same, on replayed ones. |
| the second check | A message of the earlier run settles after the count, and its seq is given out again. |
| digests, so by index alone | The same: the earlier run's closing entry counts for the new one. |
| the random number in the closing entry | The same, if both runs seal the same closing entry. |
| one of the sound sentinels, so with six faulty | It fails, which is the assumption in the fault model. |

## Choices

- **The first check counts the adopted tail, and not only the log.** A sentinel may have decided an entry that the controller's neighbours have only staged, and that only the restart can finish. To wait for the log to have it would be to wait for ever.
- **The random number is in the body.** The incarnation already differs by the clock, but only in 16 bits, and not at all on a machine whose clock is restored too. The stamp could have carried it with no change of format,
  but other code takes a stamp that is not empty to mean that the controller keeps state. It costs 8 or 12 bytes for each start.
- **Three sentinels that know better also stop it,** although a quorum may be content. That replaces the index that neighbours took from the spare trees and passed on in `Progress`. It is not needed for what has settled, but it
  protects a small torus, where a restored block can be a whole quorum. After a revocation honest sentinels may name void entries, even while they are down, and three of those would have stopped the clean controller for good. So there it takes more.
- **`force-recovery` waives both checks.** A smaller quorum of those that are heard would keep more of the protection, but it cannot help a rack that hears no sentinel, or one whose sentinels are all behind retention.
  The command is refused for the first 2.5 s, so that an operator who is only quick waives nothing, and while the sentinels that are heard have more.
- **A neighbour that finishes a dead controller's entry waits too.** Restored neighbours take over each other's locks, and would then vouch for an entry that had lost. One fresh quorum in a run is enough, since the disk cannot go back during it.

## What it costs

A controller that restarts without a quorum now takes a command, where it used to go on. One that is running is not affected. A start takes the round trip of a challenge and one flood of statements, and no longer waits 0.7 s for its neighbours.

**Tests.** `tests/restart/restored_block_test.cc`, `RestoredRack` in `tests/sim/crashed_controller_test.cc`, and `RestoredBlock` and `RestoredRack` in `tests/cluster/test_consensus.py`.

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### The sentinels' word (`restart_check`)

The acceptors may have come back from one backup with their controller, which to them looks like a power cut. So every start also asks the [quorum](../docs/design/quorum.md), twice.

- The controller seals nothing until 11 sentinels have stated, since this start, that they hold nothing outside its chain. A block from a backup therefore catches up first.
- It takes no publishes until 11 hold its closing entry. After that, too few are left for an entry of an earlier run to settle.

It also waits while three sentinels have a longer or another history, since one of them is honest. After a revocation that takes more of them, because they may be naming void entries.
After 2.5 s without a quorum, [`force-recovery`](../docs/guide/runbook.md#restarting-without-a-quorum) can waive both checks. It is refused while three sentinels have more, also after a revocation.
From level 3 on, a controller whose start was forced in any way leaves out at least 2^40 seqs, so it uses none that a lost history has used.

### A forked stream

A controller that comes back from one backup with all its acceptors may adopt a chain that the rest of the torus has left, if it is forced, or if the rest has entries that had not settled.
It is `forked` once three acceptors or three sentinels have another history, or the sentinels a longer one. It then takes no publishes, and answers *unknown* to those that it had admitted.
