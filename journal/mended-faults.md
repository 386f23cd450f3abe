# When a mended fault meets a new one

The first two decisions here stand. The half weights and the nonce in an entry have since been replaced: [every acceptor catches up at every start](bugs/old-disks-split.md).

**The problem.** A review of a9480c5 showed two ways in which a compromised controller could make healthy nodes deliver different
bytes, without the attacker ever owning more than one other node.

- The controller named a head of 2^64 − 1 whenever it began to lead. A reimaged neighbour waited to reach that head before it stopped
  counting as one that *forgot*, so it never did, although it said `ready`. Such a neighbour passed the controller's plain copies on
  unconfirmed, on the ground that it was a fault already. Two of them were enough for a split, and three kept the clean successor from starting.
- A liar put a copy into its tree and was repaired. The copy waited in the lanes below it. Ten minutes later it and a second liar's copy
  were the "two other trees" that confirm a controller's plain copy. Seed 3025 had shown this, and we had suspected the simulator's budget.

In both, our argument counted faults at one moment, and the attacker collected them over time. The tests are in `tests/sim/mended_fault_test.cc`.

## Could we do without plain copies?

Both splits use the path on which a controller's neighbour passes on an uncertified copy. We tried closing it in two steps.

**No exception for a lost disk.** The exception was there so that a reimaged rack around a running controller could catch up. It is older
than the spare trees, and they now do that job. We reimaged boxes around the controller in the simulator, with 600 entries of history, on seven
shapes from a ring of 5 to 6x6x6. Every box caught up within 0.4 simulated seconds, up to 124 of 215 nodes. The only case that stalls is when
**every** other node has been reimaged. The operator must then seed two neighbours from the controller's disk. We accepted that, because the
alternative is that any two neighbours which are reimaged together let a controller split the cluster. The exception is gone.

**No plain copies at all,** by making the last condition of `Relay::may_pass_on` always false. We expected the simulator to refute this at once,
and it did not: 4,000 seeds passed, and so did six scripted cases in which all but one plane was 900 entries behind and two acceptors then died.
Healing and the spare trees are that strong. We kept the path all the same, because the proof that two faults stall nobody rests on it. Two acceptors may be far
behind while two others lie. The two laggards then have only the word of the controller and of two trees, and nothing guarantees that the spares reach them.
A stored certificate would not help, since a liar's MAC can be good for some readers and bad for the laggards. What remains is one condition,
and the model has it.

## Making a repaired liar's copies go away

| option | why not, or why |
|---|---|
| Let copies expire after a time | It adds a timer, and a stalled stream would send its copies again for ever. On a path of 27 hops a copy could outlive 27 periods. Not built. |
| Ask the two confirming acceptors directly, with a nonce | It mends only the acceptors. Three liars in a row could still leave three of four votes at an ordinary node. Not built. |
| **Retract a tree's undecided copies when its link falls** | Repairing a node always takes its links down. It costs one frame for each node that holds such a copy, and nothing while links stay up. Built. |

The parent remembers the furthest index that it has sent, and not only its cursor. A liar can push its own copy out of its child's lane
with a larger one, and the grandchild would otherwise keep it.

## What cannot be taken back

A liar's `Accepted` statement is a MAC that the controller can keep, and the repaired node does not know what it vouched for. With a second
liar the controller can then complete certificates for two rivals, and the model finds this as `lying-controller-and-two-faults`. A new node key voids
the statements, but not a certificate that an honest acceptor has already acted on. PBFT's proactive recovery has the same window. So the
promise is narrower than "two faults at a time": a compromised controller may have one accomplice among its neighbours until it is revoked.

## Ending *forgot* without the controller's word

The flag protects only the controller, so we first thought that it could stay the controller's business once nothing else trusted it. But it
also blocks the successor, and a controller can keep it set by never leading that neighbour at all. Clearing it as soon as the node has caught up
would be wrong for an honest controller that is dead, whose last entry may be committed and undecided. So the node records where it
caught up, and clears the flag 512 entries later or at the next revocation. That record also ends its trust in the controller's
claim about the head. A flag in memory would not have done: three such neighbours that restart together would have believed the controller again.

## What a second reader found

**A lost disk is as bad as a repaired liar.** We had narrowed the promise for liars only. A controller can have three neighbours vouch for each of two
rivals, and wait until one of each three has been reimaged. It then holds two certificates, which `GetsCertificatesForTwoRivals*` shows. To split the nodes it
gives each certificate to the two neighbours that kept their locks, and sends the reimaged two a plain copy of one rival and then of the other. On 5x5x5 in the simulator,
a pause of 50 µs between the copies split the nodes, and pauses of 20, 100, 200, 400 and 1,000 µs did not. We narrowed the promise again, and built neither of these:

- A neighbour could refuse to replace a plain copy that it has passed on. That would stop this script. The two certificates would remain, and a vote is kept only in memory and can be pushed out of its lane.
- A reimaged neighbour could vouch for nothing in the next 512 entries. That removes the second certificate, but three such neighbours would stop a quiet stream for good.

**An old revocation ended *forgot*.** A neighbour that had vouched for the successor's first entry, and was reimaged while that entry was undecided, caught up at the fence
and took the revocation for a new one. Its mark now goes past the first entry after any fence that it already knows.

## Half a voice, and a nonce

Narrowing the promise was the wrong answer to that finding. Reimaging is routine, and the attacker needed no second node. We looked at these options again.

| option | outcome |
|---|---|
| Tell the other acceptors to refuse the old statements, as PBFT's proactive recovery does with new keys | Each acceptor would keep the others' epochs on disk, and learn them again when it loses its own. Not built. |
| Abstain for 512 entries, and have the controller pad the stream | **Unsound at any count.** An acceptor disowns entries at any distance ahead, so the controller can collect that statement first and count off the entries afterwards. The rule that we already had was open to the same attack. |
| Abstain until an entry with a fresh nonce is decided | Safe with any number of lost disks. But three neighbours that are reimaged together would need an operator. |
| **The nonce, and until then a statement counts half** | Built. Two certificates take four lost disks, or two and a liar, at one entry. All six statements are a certificate in any case, so a reimaged rack goes on by itself. |

The nonce replaces two of the three ways in which *forgot* could end: the controller's word about its head, and the count. It costs 8 bytes in each entry and one in each proof.

**What it costs in liveness.** A controller can now keep a neighbour *forgot* by withholding its nonce, which we had set out to prevent. That aim was mistaken: a neighbour cannot
safely stop saying so by itself, and what mattered was that the flag gives the controller nothing. Two lasting faults beside a controller and a third neighbour that is reimaged now stop the stream
until one fault ends. To the other acceptors, that looks exactly like the attack. Of 12,000 seeds, nine stalled because the simulated operator emptied a locked neighbour's disk, as the
controller's status advised, and half a voice was too little. The advice is now to seed that node.

**A promise that this narrows.** A restart beside one dead and one reimaged neighbour used to finish in every case. It now waits for the dead one if a third neighbour is locked on an entry that was lost, because the
`Release` gets three and a half statements. The model showed that accepting seven halves there would keep the old promise, and still stop two reimaged neighbours. But one liar and one reimaged neighbour
could then help a controller to a split. We chose the rare stall, from which an operator has a way out.

**A bug in the first version.** The mark was decided when the answer was sent. A controller that stopped reading could hold back an answer until the trees had decided the rival, and so get it unmarked.
