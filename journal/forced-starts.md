# A forced start leaves out seqs

## The problem

`force-recovery` lets a controller start without the nodes that may know better. If its block had come back from a backup, it then gave out seqs that had settled elsewhere for other messages. That was [known issue 90](bugs/forced-block-reuses-settled-seqs.md), and a test showed it on 64 nodes.

The block cannot tell that history from a plain power cut, so it must act alike in both. We had concluded that nothing could be done. That was wrong: it can leave out seqs in both, and the harmless history then pays with a reported gap.

## The options

| option | verdict |
|---|---|
| Refuse to be forced. | A controller could then never start while six sentinels are off. |
| Leave out 100,000 seqs, as after a revocation. | A backup may be any age, and the peak uses that many in 33 s. |
| Leave out a fixed, large number. | Two forced starts from one backup would use the same seqs. |
| **Leave out a random multiple of 2^32, from 2^40 to 2^44.** | Chosen. The lost history would need 11 years at 3,000 messages a second to get there. Two forced starts from one backup collide once in 3,840 times. |

These figures are arithmetic. The roll call's short reports have only the low 32 bits of a seq, which such a jump leaves as they were.

## The rule

- Every kind of forcing on the controller makes one jump in that start. If it is forced only after its closing entry, a further entry carries the jump.
- That entry has a mark, which takes level 3. The mark lets an acceptor judge the level without the entry before. Our first plan had no mark, and acceptors at level 2 would then have staged a jump that no node could deliver.
- No jump ends past 2^52, so a program that reads seqs as doubles stays right. That allows at least 256 jumps, and about 480 on average. After that a forced start goes on with its next seq.
- The publish ids stay, so a retry still gets its first seq.
- Subscribers are told of the gap. `apply` warns and goes on, as it does after a revocation. To stop there would need an operator on every node after each forced start, although most lose nothing. A block that did lose something says `forked` once it meets the rest.

## What the jump broke at first

We had checked only the roll call's short reports for seqs of 32 bits. A test of retries across a forced start found three faults, and a search of the source for narrowed, subtracted and iterated seqs found the rest.

| place | fault | now |
|---|---|---|
| The ticket of a large value | Its low 32 bits were read as a seq after the jump, so a retry was *unknown*. | They are read as an age in messages, which a jump leaves alone. The whole seq would have left only 11 bits to tell offers apart. |
| The roll call's full report | Its count stopped at 2^32, so a wait for an earlier order counted no node. It also claimed the last 2^32 seqs of the jump, which no message has. | It names only messages on one side of a jump. The log's own ranges still span jumps, because their start says what has been trimmed. |
| Back-pressure | A node before the jump seemed to lack a trillion messages, and lost its backstop. One that retention had passed was not noticed. | Earlier seqs are moved past the jump. |
| The counts of `apply`, of skipped messages and of orders in doubt | They took in the jump. | They leave it out. |
| `log dump` | It called the jump trimmed or damaged. | It names the forced start. |

A delivery's `gap` still counts the jump. A zero would tell a reader that nothing can have been lost.

## What is left

- The block still forks, and must be seeded.
- At level 2 a forced start uses its next seq, as 0.3.0 does.
- A controller does not know that only its neighbours were forced. If those were past the fault budget too, the seq of a message that had not settled can be used again.
- A compromised controller can use up the jumps.

## Tests

tests/cluster/test_forced_jump.py, `RestoredBlock`, `Restart` and `PowerCutBesideTwoDeadNeighbours` in tests/cluster/test_consensus.py, `Block` in tests/restart, and `Entry.LeavesOutSeqsOnlyInAMarkedJumpOfAValidLength`.

## Rare limits

These hold in 0.4.0, beside [the main limits](../docs/limits.md).

- A controller that restarts needs five of its six neighbours, and a neighbour that restarts needs four of the other five. Beside two dead ones that takes
  `force-recovery --source N --everywhere`, which states its risk, and logs in to those hosts with your own ssh. With an odd number of links, one dead neighbour is enough. [There are rarer waits.](../docs/design/fault-model.md)
- A block that is forced while it is cut off has its own history, and must be seeded. Its controller leaves out seqs so that none gets two contents, but not at level 2, and not if only its neighbours are forced.
- An entry that 0cfc4eb left undecided can be signed again by a thief of its key, which can stall that controller's first start after the upgrade.
