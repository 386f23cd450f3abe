# Standby controllers

## The problem

State could be read without its controller, but not changed. A second controller could be given the topic, but there is no order between sources.
So its first publish of a key made `get` and `apply` refuse that key on every node. Moving the topic in the manifest dropped its keys, and took the site keys, which are offline.

## The options

Only the last was built. The others were ruled out by their rules, so they have no figures of their own.

| | rules that it adds | why not |
|---|---|---|
| An unsigned version of the manifest names the owner, with a fence as in a revocation | versions that the offline signer never sees; a fence for one topic | A split vote needs root on every host, and two standbys that are asked at once would split it. A fence stops the whole stream, orders too, and first drains it for 1.5 s. The chain would grow with every takeover. |
| No copy: the new owner's rows lie over the old owner's | tombstones for ever; a frozen table | A deposed owner that has not heard of the claim goes on replacing its rows, and nodes keep only the newest. |
| The sentinels' statements name the highest term of each topic | a field in each statement; terms that a sentinel must recover after a reimage and past retention; a rule for an owner's lies about them | Every sentinel would need each standby's table before it could speak. |
| **The claim is a key in the standby's own table, and statements stay as they are** | one: an entry counts once it is uncontested | |

A statement already names every stream. So "it names no higher term" follows from "I have all that it names of the other controllers, and there is no higher claim in that".
The same test serves the claim, the acknowledgement and the read. Retention, reimages, witnesses and rot need nothing new, because the record is state.

Rows carry no term. A copy overwrites the controller's own old rows, which are in use only if it holds the highest term, and then it copies nothing.
It first notes that they are worthless, and which term has begun, so that a third controller neither copies them nor falls back on an older table.

## What it takes

`bench/take-over` publishes 10 MB of random values, kills the owner, times the takeover and compares a bystander's answer.
In these runs all daemons shared two cores of a busy machine, with their logs on tmpfs. So the figures are bounded by those cores, and vary with the machine's other load.

| nodes | keys | to publish them, s | to take them over, s |
|---|---|---|---|
| 9 | 2,500 | 0.90, 0.74, 1.04 | 0.84, 0.64, 0.63 |
| 48 | 2,500 | 8.67, 4.37, 5.98 | 1.91, 2.57, 3.55 |
| 48 | 2,500, an earlier build | not timed | 6.42, 5.18, 6.63 |
| 48 | one large value, through Python | 2.50, 1.19, 1.13 | 1.47, 1.18, 1.37 |
| 48 | the same by the command, an earlier build | not timed | 2.19, 1.77, 1.76 |

On 32 cores of their own, 48 nodes [took 0.25 s for the 2,500 keys, and 0.30 s for the one value](past-results.md#a-takeover). Publishing them took 0.30 and 0.17 s.

A takeover thus costs about what it does to publish the values once, which is the floor for any design that copies. A large value could go below that, since every node already has its bytes. That was not built.

A standby adds no round to a publish. On nine nodes a lone one took a median of 12.9 ms with a standby, and 13.4 ms without.
Pipelined, the two topics in turn took 38,400, 31,300 and 25,100 a second without, and 35,800, 27,900 and 21,900 with. Each run was slower than the one before, so that shows only that the cost is at most 13%.

## Whether the audit bites

The scripted tests catch all twelve planted bugs. The random runs at first missed an acknowledgement that ignores the other streams: their slow links delayed a claim and the statements alike.
They now also hide one controller's stream from another, and the third seed finds a lost write. The first finds a takeover that keeps its old keys.
Their 16 seeds do not find a copy that does not wait for its claim, which only a scripted test does.

## Wrong guesses

- **"Settled, and then fresh on the other streams" as a fallback for a node that lags.** That rule is safe if both sides use it, and so is the rule of single statements. Mixed, they are not:
  six sentinels that had the write before the claim can all be missing from the third quorum but one, who lies. So a node that lags keeps one earlier statement of each sentinel instead.
- **The deposed owner deletes its rows.** That would free the disks. But subscribers would take the deletions for real ones, and a compromised standby could destroy the topic for good.
- **A controller that leaves the manifest drops its keys, as any other does.** The signer cannot know that it is the owner. Its record would go too, and the owner before it would be back in force with old values.
- **Settling need not look at the manifest's version.** An owner that lacked the version which added the standby would acknowledge writes after the takeover.
  This is the one change for a site without standbys: a node settles nothing on statements of a version that it has yet to get.
- **A revoked controller's record can be ignored.** Its successor begins with an empty table, so a takeover would be undone. The first mend for that was [wrong too](#a-claim-that-is-taken-back).
- **A rollout's record can be copied like any value.** It names seqs of the old owner. And `apply` held on to the old owner's open trial until its lease ended, so that no new rollout of the key found a node.

## What an independent check found

The audit had passed over 130 seeds by then.

- **A deleted key came back** when a topic with one key was taken back. The copy asked the table for `SIZE_MAX` rows, which a cast made -1, and that happened to work on larger tables.
- **A condition on a seq of the old owner was met by another value** that had the same seq on the new one. The documents had told clients to check the source. Now a seq that may be another owner's is refused, and a condition can name its source.
  To leave seqs out at a takeover would have spared the clients that, but subscribers take missing seqs for a gap.
- **The owner before came back with its old values** in two ways, both of which lost a record: a renumbering dropped a removed owner, or a revoked owner's empty successor was revoked with a good seq.
  A dropped controller now counts as revoked, and a missing record proves something only in a table that has outlasted every fence.
- `apply` missed deletions across a takeover of a topic that had become state late. One flag had stood both for keys that were never kept and for keys that were lost.
- A takeover that could not fit `max_state_value_bytes` stopped the topic. It is now refused before the claim.

## A claim that is taken back

The record was the only trace of a term, and its controller could write it. A compromised owner that deleted, garbled or lowered it put the owner before back in force, and so did one that stamped an empty table.
Every node then served the replaced values, and the deposed owner took writes again. A revocation counted as a claim by the revoked member, but a running owner outbid that by itself, on the word of the attacker's record. So the old values outlasted the revocation.
All twelve cases of the test `ErasedTerm` failed. Only the last option below was built.

| | why not |
|---|---|
| The table refuses to delete or lower that row | A stamp can drop the whole topic, and a reimaged node takes the table that the stamp names. |
| A deposed owner notes that in its own record | The usual deposed owner is dead. It may come back after the logs have lost both the claim and its erasure. |
| Any member's revocation stops the topic until a takeover | Revoking an idle standby would stop `get` on every node. Every such takeover would need `--accept-risk`, which then tells the operator nothing. |
| **Each stamp repeats the controller's highest claims, and an entry that lowers one does not continue the stream** | |

The rule lies in `Entry::follows`, beside the one that keeps seqs from going back, so acceptors, relays and the log all apply it. Every node has each stream's newest entry, even after a reimage.
It adds 12 bytes, and 10 for each topic, to the entries of a controller that has ever claimed one. A first encoding of up to 304 bytes left no room for the largest message.
The owner's automatic claim at a revocation is gone, and a topic now stays readable if a bystander is revoked while the owner is down.

A revocation already outranked the highest possible term, and no controller could pass old keys off as those of another's term. With claims that never fall, a successor would have inherited that highest term for ever.
So a claim names its generation, and counts only as a term between the fences around it.

One of the new tests found another bug. A node noted what a sentinel held only while that entry was unsettled, so just the first eleven counted towards *uncontested*.
If one of those died before the node was first asked, it refused every read of the topic until the owner's next entry. Every sentinel that states the settled entry now counts.
