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

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/standby.md), which has the main rules.

### Standby controllers

Sign and push that as [any change](../docs/guide/live-changes.md), even after the first controller has died. Then, on the standby:

An ordered topic needs no take-over, since several controllers can be given the same one. An order with an id [runs once](../docs/guide/failing-over.md), through however many of them it is sent.

### What you can rely on

This holds whether the old owner is running, paused, cut off or gone with its rack. It takes [a quorum](../docs/design/quorum.md), and does not hold on a node that was told to do without one.

- **No acknowledged value is lost,** and no deleted key comes back. Nor is a value lost that `get` or `apply` has given to anybody. A transaction is taken over whole or not at all.
- **`get`, `list` and `apply` give the owner's values alone.** During a takeover they wait, the first two for up to 3 s. A read of many keys that it interrupts is refused. Leave `--source` out: it is refused for any other controller.
- **Running it again is safe.** On the owner it changes nothing. If two controllers are asked at once, one ends as the owner, and the other's command fails unless it had ended first.

`status` names each topic's owner, and `check` warns while a topic has none.

| if | |
|---|---|
| it exits 1 with "nothing was done", or is refused | the owner goes on as before |
| it times out after it has begun | it goes on by itself, and the command says what it waits for |

### What changes with the owner

| | |
|---|---|
| `apply` | runs the program once more for each key. It also tells it of keys that any owner has [deleted](../docs/guide/transactions.md#acting-on-deletions) meanwhile. |
| [conditions](../docs/guide/transactions.md#changing-keys) | **must name the source, as in `--if KEY=SOURCE:SEQ`.** A bare seq is refused if an earlier owner may have given the key that seq too. |
| [large values](../docs/guide/large-values.md) | are sent to every node again, unless the new owner has had the same bytes before. |
| [rollouts](../docs/guide/rollouts.md) | An open trial ends, and its nodes go back. `history` and `rollback` have the saved values, under new seqs, and lose the rest. |

An earlier owner's keys stay on every node, unused, until it takes the topic back or the topic is dropped. So plan the disks for one copy for each controller that has owned it.
They count towards that controller's `max_state_keys`, and so does one key for its term. A takeover that would pass that limit, or `max_state_value_bytes`, is refused. Withheld keys that it leaves out do not count. But if a limit has been lowered below what the owner keeps, the new owner may keep as much.

### Changing the inventory

While a topic has a standby, only one controller may have it in `state_topics`, and no other in `topics` alone. The two lists hold 12 topics together.
A controller can take at most 12 topics over, counting those that it has lost while another still has them. A further one gets the place of any that is dropped.

A controller that loses the topic, or is removed, can no longer publish it. Its keys stay, and are still served if it is the owner. So a dead owner may leave the inventory before the takeover or after it.
That holds through a [renumbering](../docs/guide/renumbering.md#removed-controllers) too.
The keys go once no controller has the topic in either list. Until then it has one owner at a time, even if no standby is left.

### After a revocation

| the revoked controller | |
|---|---|
| was the owner, with a `--good-state-until` in its term | `take-over` copies the values that are [in force](../docs/guide/current-state.md#after-a-revocation), and leaves out those that are withheld. |
| was the owner at its good seq, and since then a member has left the topic, or it has outbid an unfinished takeover | As in the second row. But if another controller has taken the topic over since this one joined it, no node can tell that its keys are the newest. `take-over` then needs `--accept-risk`, and says whose keys it will copy. |

`--accept-risk` takes the right to operate. After any takeover from a revoked owner, `get` no longer says that a missing key was never published. `apply` does not call a key deleted that was left out.
It is told of no deletion from before a takeover that needed `--accept-risk`, or that left out over 4,096 keys, since nothing then tells the two apart.

**Revoke first, and then take over.** The new owner vouches for what it copies, so a later revocation of the old one withholds none of it, except [after a change of approvers](../docs/guide/approvals.md#what-a-thief-can-still-do).
Nor does a later `--state-of` add to its keys, so settle the good seq before the takeover. Its push exits 1 and names the topic.
No takeover begins or ends while the revocation of one of the topic's controllers waits for its fence.
A controller cannot take a claim back. If it erases its term, the topic has no owner until the next takeover.

### How it works (`src/standby`)

Each controller of the topic has a **term record** among its own keys of that topic, under `\0rollout\0@`. So the record outlives retention, and comes back after a reimage, as all state does.
It has the highest **term** that the controller has claimed, and the term whose keys it holds. The owner is the controller that holds the keys of the highest term that any has claimed.

Every later entry of that controller repeats the claim in its stamp, and **an entry that lowers a claim is not valid.** A record counts only if it has the claim of the newest entry.
A revoked controller's claim counts for no more than the version of its fence.

1. The standby claims a higher term than it knows of, and waits until that entry is uncontested.
2. It notes that its own keys are worthless, and copies those of the highest term that has any. It follows their changes until it is level.
3. It notes that it holds the keys of its term.

When a member leaves the topic, the owner claims and begins a new term by itself, with the keys that it has. Reads go on meanwhile.

An entry is **uncontested** at a node once a quorum of the sentinels' statements each hold it, and name nothing in the other controllers' streams that this node lacks.
A write is acknowledged, or read, only once it is uncontested and the node knows of no higher claim.
A write's quorum and a claim's share an honest sentinel. If it logged the write first, the standby has the write before it copies. If it logged the claim first, the owner sees the claim before it acknowledges.

The sentinels know nothing of terms, and a topic without a standby has no record. A term is the manifest's version, a number and the source, each compared in that order.
In the record a term is three u32. It has the claimed one, a u8 for its keys (0 none, 1 worthless, 2 whole), the held one, the u64 seq after which its copy begins, a u8 that is 1 if it may lack keys, and the last term that left any out.
From then on, extension 1 says which values have come down to it: for each source a seq after which all have, but for the keys that it lists by eight bytes of their slots. Last comes the seq at which its copy ends.
Extension 2 is a u8 that is 1 while a takeover with `--accept-risk` is under way, so that a restart resumes it.
[The journal](standby-controllers.md) has the alternatives. On 48 idle nodes, a takeover of 10 MB in up to 2,500 keys [takes about 0.3 s](past-results.md#the-features).
