# Revoking a controller

The protocol has a fence: the last entry that stands, after which the old key signs nothing. This note
is about the procedure around it, and about three things that the fence does not cover. Each showed
when a rogue controller was revoked on 27 real daemons (`tests/cluster/test_revocation.py`).

## The order

The fence should be the last entry that any node will ever deliver. But the neighbours finish entries
without their controller, and an accomplice can hold a certificate back.

- **Stop all six neighbours, and read the fence from their logs.** That is six faults around one point,
  far past the budget for every other stream. It is not even exact, since votes that were cast stay in the
  tallies of distant nodes, where an accomplice can add the fourth.
- **Stop the cluster.** This is exact, and takes every controller down because of one.
- **Roll a provisional fence, and look again before the clean controller starts.** We chose this. Until
  that start there is one chain only, so a fence that is too low has harmed nobody, and can be moved.
  Once every node has some fence, nothing more is delivered, so the moving ends.

One command writes the fence and the new node key into the same config. A neighbour that had the fence
and still linked to the attacker would take its bids in the new generation.

"Take the highest entry that any node names" was the first rule, and is wrong. An accomplice would name
the entry that the attacker has staged, and the clean controller would commit it. So more nodes than the
budget must name it.

A second run of the command could mean "move" or "revoke again", and the site's folder cannot know whether
the clean controller has started. Either wrong guess forks nodes, so the operator has to say which.

## What the successor inherited

1. **Publish ids.** The rogue used the id `next-job`. The clean controller then acknowledged a real message
   with that id, under the attacker's seq, and never sent it. It now begins a new chain of ids. The price is
   that a retry of an earlier plain id is sent again, but the publishers ran on the machine that was reinstalled.
2. **State.** With a false fingerprint in the last entry, the clean controller waited for ever for a table
   that nobody has. Keeping the table whenever the fingerprint holds would not do: the attacker can vouch
   for invented rows and serve them, fill the table with junk, or keep a topic only from index 2^64. Rebuilding
   it from the log fails after retention. So a new generation begins with no keys. The operator has to
   publish them again anyway, since any of them may be the attacker's. Nodes also refuse rows that name a
   message after their newest, which would have outlasted this reset.
3. **Votes.** Acceptors do not check signatures, so the rogue had an invalid entry carried by all six trees.
   In a roll, each restarted node gets those votes again from parents that have not restarted. It raised an
   alarm that lasted until its next restart, and later counted honest trees as forgers. Void entries now raise
   no alarm, and outvoted copies are not counted in the first window after a fence. A liar goes unnoticed on
   that one stream for those 256 entries.

**Later.** The roll has given way to [one signed change](fence-agreement.md).

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### Revocation

An incarnation's top 16 bits are its **generation**. A [revocation](../docs/guide/revocation.md) begins the next generation after the fence.

- An entry is valid only under the keys of the generation to which its index belongs. Statements name their generation too. So the old controller's entries past the fence, its locks and its certificates are void.
- The new controller adopts only a chain that contains the fence. It begins with no [publish ids](../docs/guide/publish-ids.md), and with [no state unless it is told otherwise](../docs/guide/current-state.md#after-a-revocation).
- The fence commits the entries up to it, so the acceptors finish them as they do when a controller dies.
- The new controller's first entry leaves out 100,000 seqs, in case a node has delivered past a fence that an operator has forced.
- A node that had skipped over void entries takes that gap back. One that has delivered past the fence is `forked`, and never decides in that stream again.

### A revocation

A revoked controller counts as one of the two faults, whether or not it has lied. Beside it and one liar (none with four links, or an odd number), no pause, crash or partition lets a healthy node deliver past [the fence](../docs/guide/revocation.md).
The stream stops and its state is withheld at once, but the fence [waits](../docs/guide/revocation.md#if-the-fence-waits) for four of the six acceptors.

No protocol that delivers on four trees can do with fewer: three that are out of reach and one liar may have given a node beyond the cut any number of entries.
Nor can one that goes on without two dead acceptors allow for a second liar, since two that are out of reach and two liars look just the same.
Two liars cannot invent a fence, or void a settled entry. They can make the fence wait for an operator, by getting honest acceptors to vote for rivals.

## Rare limits

These hold in 0.4.0, beside [the main limits](../docs/limits.md).

- At level 1 this release takes no change of the manifest but the rise to level 3, so a revocation comes after that.
- If you must revoke a controller twice at the same entry, [choose a secret gap](../docs/guide/revocation.md), or the second attacker could use the next one's seqs.
- If three neighbours of a lying controller are reimaged together, they can pass on a false head. The nodes then stay unready until the controller is revoked and one of the three is seeded.
- After a gap, or a failure that stops it, `apply` takes no orders until its running jobs have ended. A revoked controller's orders up to the fence still run on a node that had not run them.

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/revocation.md), which has the main rules.

### The steps

1. **Revoke it.** Push on another controller. That returns after about 2 s, when the fence is in force, unless [the fence must wait](../docs/guide/revocation.md#if-the-fence-waits).

| option | |
|---|---|
| `--unused-seqs N` | The successor leaves out 100,000 seqs, so that no seq has two contents even on a node that has passed a forced fence by fewer. Subscribers see a gap, and `apply` says that the seqs are void and goes on. 0 avoids the gap, and gives up that promise. If a successor is revoked before it has published, give a number in the millions that the attacker cannot have guessed. |
| `--again` | Revokes the successor that the last change has named. Without it, a repeated command gives the same change again, and any other is refused. |
| `--state-of HOST --good-state-until RECEIPT` | Sets the good seq afterwards, or with 0 withdraws it. It needs `--base`, and a receipt that more than half of the nodes print (below). If you named none in step 1, do this before the successor starts, which would delete the state. It has no effect on a topic that has been [taken over](../docs/guide/standby.md#after-a-revocation) since. In both cases the push exits 1 and says so, or warns for a withdrawal. |

### If the fence waits

The fence takes the word of four of the controller's six neighbours. If three are off, paused or cut off, they may have delivered entries that nobody else has seen.
It can also wait if they have restarted while an attacker had them locked on rival entries. Only `force-fence` ends that.
`config push`, `status` and `check` name the neighbours that it waits for. Meanwhile the controller has no keys, and nodes withhold all its state. Other streams go on, but later versions of the manifest wait, and so does a takeover of any topic that this controller owns or stands by for.

**Another controller can be revoked meanwhile.** Sign that change as usual, and push it after any that it follows, on the same controller. Each node checks it as it arrives, and saves it: the controller's neighbours then take no more of its entries, and every node withholds its state.
The push says so when its timeout ends, and exits 1, since the version is not yet in force. That follows by itself after the first fence. Each controller repeats one such change every 5 s, so a node that is reimaged or passes retention meanwhile lacks them for some seconds.
If two drafts of one version get that far, nodes obey both until one is in force. The other's controller is then free, so sign that revocation again.

**Bring them back,** and the fence comes by itself. What they have delivered stands, and every node delivers it too. That includes what the attacker has sent while it was cut off with them.

**Or give them up,** if they are lost for good, or if you would rather lose what they have:

You can also set the fence [in a stop](../docs/guide/revocation.md#with-no-other-controller-or-no-quorum): repeat the revocation's options, with `--fence` and a `--base` from a node that has it. Later changes must then be given up with `--after`, so install their revocations again in the same stop.

A node that does come back with void entries says `forked`, and answers nothing from that stream's state. Keep its disk, [replace it](../docs/guide/runbook.md#replacing-a-node), and give `apply` a new cursor there.

### With no other controller, or no quorum

This is also the way on a torus with two links a node, such as a ring or 2x2. Its [budget](../docs/design/fault-model.md) is no fault at all, so no change spreads beside a dead controller.

Site keys alone cannot change a running cluster, so stop the attacker's host, and then install the revocation [in a stop](../docs/guide/signing.md#changes-while-the-cluster-is-stopped). You choose the fence, so survey every node that will come back with its disk:
