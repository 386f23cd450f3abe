# The state of a revoked controller

## The problem

A fence must not lie below any delivered entry, so the attacker's last routing table is always before it. With the fence in every
config, `get` and `apply` went on handing that table over until the clean controller started, and `check` said OK. A node that rebooted in the
middle of a revocation would install it. It was found by following the runbook on 27 nodes and asking one of them before step 6.

## Options

| | |
|---|---|
| Refuse while the table's newest entry is of a revoked generation | The first idea, and enough while the successor always begins empty. It fails once the successor may take a table over: a controller on an empty disk repeats the last stamp until it has fetched the rows, so the attacker's table would be in force again, under a clean signature. |
| Let the successor's stamp name a range of void seqs, and have every node delete those rows | It leaves a clean table. But every later stamp must carry the range, since entries that fill holes put their rows again; a second revocation needs a second range; and the choice cannot be revised. Not built. |
| Rebuild the table as of the last good entry | It would bring back a good value that the attacker has replaced. But nodes delete a replaced value after two seconds, and at the peak the log turns over in minutes, sooner than 4,096 nodes can be rolled. It would work in a trial and fail in an incident, and on some nodes and not on others. Not built. |
| **Judge each row by its place and the node's own config** | Chosen. A row is withheld if it is from before some fence and after that fence's good seq. There is no new stored state and no format changes. |

The rule does not read stamps, so what the successor inherits cannot matter to safety. That made it cheap to let it take the table over, without which the
good keys would vanish at the moment that the clean controller starts.

## What follows from it

- A withheld row is no rival. Publishing a good table on a second controller is the quickest remedy, and "two controllers have published this key" would have blocked it.
- A refused key listing makes `apply` wait for the whole topic. So the listing leaves withheld keys out, and is refused only if nothing at all could be handed over.
- The attacker's stamp can call an ordered topic dropped up to a seq far ahead, and `apply` would pass over the coming orders. The stamp that a successor repeats is therefore cleaned first.
- The first version missed that the attacker need not send its table as state at all. With the topic left out of its stamps, `apply --from-start` ran the table as an order after the revocation. So between the good seq and the fence, the node's own config also says what is state.
- The attacker can remove keys by dropping a topic and adding it again, so absence from an inherited table is never certain.

## What it costs

A key that the attacker has replaced has no value until it is published again. Keys that the attacker invented stay in an inherited table, and `check` warns until each is published over or deleted, or the topic is dropped.

## An older value of the honest controller

At first the good seq was a bare number, which vouches for a value and not for its being the last good one. We thought that it took two witnesses
that had missed the same update. A test showed that it takes none: the attacker repeats an old stamp, and a node that has skipped the update finds
its own old table proven. With two such nodes it can also roll back every other, by dropping the topic and stamping the old table again.

| | |
|---|---|
| A node hands over only rows that it has from entries | Right, but a node that is reimaged during the incident then has no routes, and the clean controller is always such a node. |
| The honest stamp at the good seq, in the config | It covers rows that the attacker has replaced since, which no node has any more. |
| A fingerprint of the good rows, as most nodes have them | All nodes then agree, but on the old value if the attacker has rolled most of them back. |
| **A receipt for the stamp at the fence, from nodes that have believed no stamp after the good seq** | Chosen. The fence's digest already pins that stamp, so the one missing fact is whether it is true. `get` does no more work than before. |

A node must remember its checkpoint across the restarts of a revocation, so it is a file. The log keeps the entry before a gap until that file is gone, or a crash between the two would hide the gap.
If most nodes have had a gap or been reimaged since the attack began, or the last stamp is false, there is no receipt, and the keys are published again.

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/current-state.md), which has the main rules.

### What `get` answers

| it says | what to do |
|---|---|
| a standby has been taking the topic over for more than 3 s | Wait, or [finish that elsewhere](../docs/guide/standby.md#what-you-can-rely-on). |

Subscribers are not sent the state, so after a gap they should `get` their keys. [`toruscast apply`](../docs/guide/clients.md#state-topics) does that for a program.

### After a revocation

Nodes withhold all the state of a [revoked](../docs/guide/revocation.md) controller, since they cannot tell the attacker's values from the others. Another controller can replace a withheld value at once.
To a subscriber, each withheld message is a gap. While the fence is awaited, it waits at that controller's next state message, and other sources go on.
To inspect such messages, subscribe with `--withheld` or `with_withheld`. They then have `is_withheld`, or `"withheld": true` in JSON, and `publish --jsonl` refuses their lines.

`--good-state-until` names the last seq from before the attack, and keys whose newest message is no later are in force again once the stream has its fence. **A key that the attacker has replaced does not go back to its earlier value,** because nodes keep only the newest.
A key that the attacker has deleted stays deleted, and costs no other key. `get` and `list` warn that keys may be missing.
The seq holds only if more than half of the sentinels find that the attacker has not put an older table back. A node can tell that if its **checkpoint**, the last stamp that it had to take on trust, is no later.
A gap or a reimage moves the checkpoint.

| good seq | the successor |
|---|---|
| none | begins with an empty table, and every node deletes the old keys for good. Only a topic that needs [approvals](../docs/guide/approvals.md#what-a-thief-can-still-do) keeps them, withheld. |
| holds | takes the table over, but for topics that a change has dropped. That includes the withheld keys, so [delete](../docs/guide/transactions.md) those that the attacker invented. |
| does not hold, so `config push` exits 1 | takes the table over too. All of it is withheld until you set another seq with `--state-of`. |
