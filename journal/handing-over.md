# Handing over a topic that needs approvals

## The problem

A node withholds a value if another controller has a newer approval for its key. That stops a compromised standby from copying an older table. But an honest old owner can have a newer approval too, from a write that it admitted before it saw the claim and that was decided after the copy. Beside a pipelined publisher, [about half of all planned takeovers](bugs/backlog-outranked-the-new-owner.md) ended so.

## An owner that is running

Only the chosen option was built. The others fail by argument.

| option | verdict |
|---|---|
| Let the new owner's term record void the later ranks | A compromised standby would name an early seq, and roll acknowledged values back. |
| Wait a fixed time before the copy | Every takeover pays it, and a long backlog still outlasts it. |
| Copy late writes after the term has begun | A reader has by then seen that the write did not take effect, and its conditions are not in the log. |
| The deposed owner writes its term record again | A first owner has no record, and a full table has no room for one. The record's seq also decides what a revocation leaves in force. |
| **The deposed owner deletes a reserved key that names its claim** | The deletion follows its last write in the stream. It takes no row, and release 0.4.0 hides it like any reserved key, so it needs no new level. |

The new owner waits for that mark from each member whose claim is at least the term that it copies, since a rival's term may have begun unseen. It gives a member up when that member's stream has stood still for 2 s, or after 10 s in all. Topics without approvals do not wait.

## An owner that is cut off

Its write is decided when it returns, however long the new owner has waited. [That was a bug.](bugs/late-write-of-a-cut-off-owner.md) Of these designs only the third has been built, and [the announcement](#announcing-a-change) then closed what it left.

| option | verdict |
|---|---|
| The owner drops the entry when it returns | A neighbour may have staged it. If its rack was cut off with it, the entry is already committed. |
| The owner waives the ranks of the writes that it never acknowledged | A reader may have seen such a write become final when the owner did not. A compromised standby could then roll a served value back. A restart also loses that knowledge. |
| The owner asks the sentinels before each write | It narrows the window from as much as the whole outage to the flight of one entry, if each write asks anew. It does not close it. |
| Stage each change first, and give it its rank only once it is final | It is sound, but the seq and the conditions of a publish are settled when it is admitted. It would double the time of each write, and change the proposer for all topics. |
| The sentinels certify where the term ended | It needs a new level, and more than we first thought. |

The last design has three parts, and the value survives a take-back only with all of them.

1. The new term record holds signed statements of a quorum. Each shows the claim, and the old owner's stream at or before one entry. No write after that entry can ever have been final, because any two quorums share an honest sentinel.
2. A leaf that the old owner has written after that entry no longer counts. The leaf that it replaced must count instead, or a compromised standby could replay any older value of that key. So the new owner's tree begins from the root in that entry's stamp, and the rules of validity check that.
3. A controller that takes the topic back begins a new tree from the donor's root in the same way, since its own tree takes no lower rank.

This changes the statements, the term record, the stamp, the rules of validity and the gate together. Working it through for level 4 showed three more holes, by reading.

- The rules of validity cannot check the statements. A node has only the sentinels' present keys, so after a key is replaced, one that catches up would reject an entry that the others have logged.
- A statement names an entry by its hash, and does not show a claim. A compromised standby could offer old statements, and a rival entry that it has signed for the purpose. The record would need the claim's entry, and the headers from there to each statement's.
- If only the gate checks them, it needs an upper end for the late writes that the old owner cannot move. Otherwise a thief on that owner takes the topic back, lets a value be served, and then has it count as late. And a take-back still cannot write the lower rank.

Two other designs need no signatures.

| option | verdict |
|---|---|
| A rank is provisional until its owner confirms that the write is final, and readers wait for that | If the owner dies in between, the key has no answer until a takeover, though a dead controller must cost no answers. Subscribers would also see a thief lower a provisional rank. |
| The owner first publishes the whole change under a reserved key, and makes it only once that is final. A takeover finishes such a change. | A late write then equals the new owner's value, so the gate, the rules and a take-back need no change. This one was built. |

## Announcing a change

At level 4, `WriteIntent` writes the change's data or transaction under `\0rollout\0>`, and then its key, its approvals and the term under `\0rollout\0?`. Two rows are needed because the largest value leaves no room for approvals in its message. Once both are final, the owner makes the change and deletes them. A takeover that finds the second row publishes the change after its copy, without the conditions. Those were checked before the announcement, and the topic takes no other publish until the change is made.

| question | answer, and why |
|---|---|
| What is a publisher told whose change was announced and not made? | *Unknown*, since a takeover may make it. The owner knows the change by its key and approvals while the rows last. The first version went by that alone, and a model that had not written it showed a retry that was refused after a take-back had deleted them. So the announcement has a publish id of its own, made from the change's. |
| And its library? | The first version also said that this try had had no effect, so a `ReconnectingPublisher` sent it to the new owner, which refused it for its condition. The answer no longer says so. |
| How long does a publish wait for its turn? | For as long as the turns go on. The first version gave it 5 s in all, and refused most of 200 clients. |
| What if the publisher goes away? | The owner deletes the rows after 2 s. To finish the change instead would be simpler, but it would then lack its publish id, and a retry with a condition would be refused although its change was in force. |
| What if another member has claimed the topic in between, and has not ended its takeover? | The owner finishes the change, since that member may have done so, and its rank would count. |
| Why are the rows deleted at once? | Rows that stay would take two keys and a large value's room for good, and every reader of them would have to work out whether they are still open. |
| What of a rollout's last step? | The takeover makes only the change of the user's key. The value has passed all stages by then. |

We also looked for a way in which the old and the new owner both say that a write came late, since only one of them can be compromised. The old owner cannot know that without proof from eight sentinels, and a take-back would still have to write a lower rank into its tree.
