# Approvals: a stolen controller cannot install a table

## The problem

In a trial on 48 nodes, one plain `publish` put a bad table on every node in 0.11 s, and a revocation 2.2 s later did not take it away. The trees and the controller's signature prove who sent a table, and not that anybody wanted it.

The attacker has a controller with both its keys, one of its neighbours, and every approval that was ever published, since those are in the logs. It may be a standby. It has fewer approvers' keys than are needed.

## The safety argument

Checking k signatures is the easy part. These are the ways round that check, found by reading each path from the log to a reader.

| way round | what stops it |
|---|---|
| Publish an older approved table | The rank in the key's leaf, proven against the previous entry's root |
| Delete the key, or give it an expiry of 1 ms | A deletion is a content like any other and keeps its leaf. Expiries are not valid |
| Leave the topic out of one stamp, which drops its rows on every node | A stamp must keep a topic whose tree is not empty, from the same index |
| Say in the stamp that its topics are from an old version | That version may not fall either |
| Stamp a false fingerprint, which a reimaged node takes for an empty table | Readers need the records to give the root, which cannot be false |
| Go on naming a version from before approvals were required | Nothing from such an entry is handed over. So earlier values cannot stay in force |
| Take over, and "copy" older values or none | Ranks are compared across all controllers' trees when a key is read |
| Open a trial of a copy with any content, and renew its lease for ever | Copies are judged when they are read, and must outrank the value |
| Name copy number 243 in the trial, whose key is that of the record itself | The client takes only the numbers 0 to 9 |
| Forge the history, so that an operator approves a rollback to a bad value | `history` gets only copies that were once approved |
| Be revoked, so that `take-over --accept-risk` goes back to the owner before | The revoked tree still outranks those values |
| Give an approved hash with other bytes for a large value | Chunks are already checked against that same SHA-256 |
| Repeat a valid message to use up every node's CPU on signatures | An exact repeat of a leaf takes no signature check |

What remains is denial of service until the revocation, which a thief always had. The guide lists the two cases in which ranks are forgotten, and the one in which former approvers still count.

## What the tests found

Nine of the checks were switched off in turn, and each time the simulated thief got through in at least one test.

The random procedures found one bug on their first run. A takeover's copy with the signatures of former approvers was compared with the newest approval of any controller, its own included. So it left the history once its key changed again. It is now compared only with the others.

A later test, `RandomThief` in `tests/standby`, seals 6,000 entries with random forgeries, and gives those that pass the rules to a table. It found no way round them. It failed for each of seven checks that were switched off in turn.

## Options

None of the rejected options was built. Each fails by argument.

**Judge ranks in the table.** A node would ignore a change that is older than its row. But a node after a gap has no row to compare with. It would take the replay, find the thief's fingerprint to match, and serve it, while the others refuse.

**Judge ranks at the acceptors, from their tables.** That keeps the logs clean. But an acceptor's table lags its staged entries, and may be incomplete after a gap. Any difference from the controller's own judgement would stop an honest stream for good, with all its other topics.

**One rising number for each topic, in the stamp.** It needs no proofs. But approvals of different keys would have to be published in the order in which they were made, and a rollout would fail whenever another key changed during its soak.

**A table of ranks that nodes gossip beside the streams.** It handles takeovers most simply. But it is a second state with its own files, fetching and readiness, and a subscriber that lags could not tell history from a replay.

**A Merkle tree in the stamp, with a proof for each change (chosen).** It is the stateless client of Ethereum's research, or a key transparency log, on a small scale. Validity depends only on the previous entry, as with term claims. If a controller's own tree is wrong, it only refuses that topic.

Three smaller choices:

- **Each approver's own time, and not a shared serial number as in TUF.** Approvers then need not agree on anything but the file. The rank is the oldest time, so one approver with a wrong clock cannot lock a key.
- **A message of its own, and not an attribute of the value.** A deletion's approval must outlast the value, and a tree must be rebuilt without reading 64 KiB for each key. It costs a row and a seq for each key.
- **An approval for each key, and not for a transaction.** A takeover copies only the keys that are left of a transaction, so no rule could require the whole.

## Formats and rules in detail

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### The rules of validity (`broadcast/approval_rules`)

A controller has a **tree of approvals** for each such topic: a Merkle tree with a leaf for each key that it has ever changed. The leaf has the key's **record**, which is the content's hash and the signatures, and its **rank**, which is the time of the oldest signature.
Every stamp has the tree's root. Ahead of each change, the same entry has a message under a reserved key with the new record and the path to the old leaf.

An entry is valid only if all of these hold under its own version of the manifest:

1. Each change of a user's key follows a record with its content, has no expiry, targets or waits, and each record is followed by its change.
2. Each record either repeats its leaf exactly, or has a higher rank and enough good signatures. The one exception is an **unsigned** record, of a key that has no signed leaf. With that a takeover copies or clears the rows from before approvals were required, which may have an expiry. The gate counts no such record.
3. The first path leads to the root in the previous entry's stamp, and the last change gives the root in this one.
4. While the tree is not empty, the stamp keeps the topic as the previous one did.

The rules need no table, so a node that has just skipped a gap judges as every other does. An entry takes the word of four acceptors, so one compromised neighbour changes nothing, and every other node checks the entry again before it logs it.
By induction, **the root in a logged entry names the newest approved change of every key of that stream.** A tree begins empty when approvals are first required, when the manifest drops the keys, and when a successor cannot fetch the table.

### The gate (`state/approval_gate`)

The records are rows of the table, so they outlive the log and are fetched after a gap like all state. A node answers for the topic only while its records give the root in the newest stamp. So a false fingerprint can stop it, but cannot give it an older table or a part of one.

| a thief could try | the gate |
|---|---|
| to name a version from before approvals were required | counts no root and no message of such an entry |
| to take the topic over, and copy older values or leave keys out | withholds a value if another controller's tree has a higher rank for its key. It denies a key, or reports a deletion, only if the highest rank is a deletion's |
| to put a value on trial, since the rules do not read a rollout's copies | gives a copy only with good signatures that outrank the key's value. `history` and `rollback` also get older ones that were once approved |
| to sign with the keys of former approvers | counts such an **inherited** record, which a takeover needs, only while another tree has the same content from when those approvers were in office |

### Formats

In the notation of [the wire format](../docs/reference/wire-format.md). A subject is the key's [slot](../docs/reference/wire-format.md#state).

| | |
|---|---|
| statement | "toruscast approval 1" as bytes, the cluster's id, subject, content, u64 microseconds since 1970. The content is the value's SHA-256, or zeros for a deletion |
| statement in a transaction | the same with "toruscast approval 2", and then a list of the first eight bytes of the other keys' subjects, in rising order. In the file, the extension 1 has their number. In a message and in the record's digest, the extension 1 comes last and has the list |
| rank marks | in the place of the root of a tree of the version 2^32 - 1: the highest rank of the last tree and of the earlier ones, the version in which the latest of those ended, and the first version of the topic's approvals at level 4 |
| signature | the approver's 32 bytes, that u64, and 64 bytes of Ed25519 |
| file | for each approval, `toruscast-approval:` and the base64 of: the cluster's name, topic and key as bytes, content, signature. From a `#` on, a line is a comment |
| record | the u32 version in which the tree began, subject, content, the key as bytes if it is deleted, a u8 that is 1 if it is inherited, a list of signatures |
| message | under `\0rollout\0!` and the subject: record, a list of the path's siblings from the root down, and the leaf at which it ends, or zeros. A copy's is under `\0rollout\0"`, with an empty path |
| leaf | subject, rank u64, the record's digest. It is hashed after a 0 byte, and two children after a 1 byte. A subtree with one leaf has that leaf's digest, and an empty one has zeros |
| in a stamp | an empty name and a u64 3, and then for each tree its root as bytes, and the first eight bytes of the digest of its topic as bytes and its version |

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/approvals.md), which has the main rules.

### Approvals

**From then on, nodes withhold the topic's earlier values,** since none can tell them from a thief's. Programs keep what they have installed. So have the present tables approved first, and publish them right after the push.

### Changing a key

Each approver reads the file and signs it, on any machine. The command prints the file's SHA-256, as `sha256sum` does.

`rollout`, `rollback`, `txn` and `delete` take `--approval` too, and a line of `publish --jsonl` has the files' texts in the list `"approvals"`. For a transaction or a deletion, give `approve` the same `--put KEY=FILE` and `--delete KEY`.
Approval files are text, hold no secret, and may be joined with `cat`. A change whose approvals are missing or wrong is refused with the cause, and nothing is sent.

### Newer and older approvals

An approval names the cluster, the topic, the key, the content and the time at which it was made. **A change is taken only if its approvals are all newer than the oldest one of the key's last change.** The same change may be repeated.

- **A rollback needs new approvals of the earlier value.** To be ready for one, have that value approved again just after the new one, and keep those files off the cluster. Withdrawing an open trial needs none.

### Changing the approvers

Edit the inventory, and sign and push it. The values in force stay so, and `take-over` still copies them. Every later change needs the new approvers. `config show` lists them.
The change binds a controller from its next entry on. So if enough former keys are in the wrong hands, also [revoke](../docs/guide/revocation.md) each controller of the topic that has been down since, or that you suspect.

### What a thief can still do

It can stop the topic until it is revoked: it can hold changes back, and make `get` refuse a key. It can publish or try out any approved change that is newer than the key's value, and so a part of an approved transaction.
It cannot make a node hand over an unapproved or an older value, say that an approved key is absent, or tell a program of a deletion. If it tries that on a key that has been approved, its neighbours refuse the entry, and its stream stops.

A [revocation](../docs/guide/revocation.md) works as on any topic. Publish the keys that it withholds again, with the approvals that they had. The successor keeps the record of which approvals were used, unless its neighbours give it none of that table for 15 s. It then forgets them until each key is published again, as a topic does that was dropped. If it was a former owner, the present owner's values that only former approvers had signed are then withheld until they are approved again.

If the topic has several controllers, nodes withhold a value while another controller has had a newer approval for that key. That happens if `take-over --accept-risk` has gone back to older keys, or if a publish was answered *unknown* during a takeover. Publish the newer change on the owner.

A takeover also copies the values from before approvals were required. They stay withheld, and each takes one more of `max_state_keys`. One of about 64 KiB under a key of several hundred bytes does not fit, and is left out.

| a withheld value | |
|---|---|
| subscribers | see a gap, or with `--withheld` a marked message. They get no order between controllers, so use `apply` or `get` for the newest value |
| `status`, `check` | warn, and name one such key |

### Limits

- Other topics need no signature checks. The entries of a controller that has approved keys are 56 bytes longer.

[The design](../docs/design/approvals.md) says why this holds.
