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
