# Transactions, deletions and listings

## The problem

A key could only be replaced, so a site that named keys after jobs or racks ran into `max_state_keys`, and nobody could ask which keys there were.
Two keys that belonged together could be seen half changed, and stayed so if the publisher died between them.

## Changing several keys

| | |
|---|---|
| One message that holds all the operations | One seq and one result. But rows, files, fetches, subscribers and `apply` all take a seq for one key. |
| Messages over several entries, and a commit mark | No limit on size. But every node holds uncommitted rows, across restarts and gaps, and a controller that recovers must abort them. Not built. |
| **Consecutive messages in one entry** | Chosen. An entry is already logged whole, and the fingerprint is already that of the table after a whole entry. The price is the entry's limit: 64 keys and 64 KiB. |

The publish id sits on the last message, with a hash of the whole request, so retries needed no new rule. A question about that seq carries the other keys' hashes, and each node answers
with its worst result. A question for each key would have taken 5 s on 4,096 nodes, by the limit on queries.

## Deleting

| | |
|---|---|
| A tombstone row in the table | Order stays irrelevant. But it frees no room, and collecting it needs to know that every node has seen it, which a node that is away for a month denies. |
| **Remove the row, and let the fingerprint find a row too many** | Chosen. Nothing of the key is stored or sent afterwards. |

Three things had relied on a table that only grows. A start would find the old value's file, so the log now keeps a deletion until that file is gone. An entry that fills a hole would put its key back, so there are
tombstones in memory, and a table that has been proven takes no older key. And a neighbour's page could only add rows, so it now says up to which seq its silence means a deletion.

An attacker's deletions would have outlasted `--good-state-until` unnoticed. So at first a deletion moved the node's [checkpoint](revoked-state.md), and there was no receipt for an earlier seq. That [lost every other key](bugs/one-deletion-voided-the-good-seq.md), and is undone.

## Telling programs

An old handler would install an empty routing table if it were run for a deletion, and a variable that it does not read cannot prevent that. So `apply` needs `--deletions`, and without it reports a failure and does not run the program.
Since nodes forget deleted keys, `apply` writes down each new key before it hands it over. That is one sync for each new key, and none for a change.

## Reading

A copy of the table for each reader would not fit the clients' 1.5 MiB, and starting again at each change would never end on a busy topic. Sending the rows in the order of their seqs needs neither.
Rows hold only a hash of their key, so a listing would have read every value's file. They now also keep a key of up to 128 bytes.

## Times

Nine daemons on four shared cores, with their logs in memory and values of 300 bytes, or 800 in the transaction. Each figure is the median of nine calls in ms, with the slowest in brackets.

| | keys in the table | command | C++ | Python |
|---|--:|--:|--:|--:|
| a transaction of 64 puts | 64 | 26 (30) | 5 (7) | 8 (11) |
| | 32,768 | 32 (47) | 7 (10) | 8 (10) |
| one deletion, of a key without a value | 32,768 | 25 (34) | 4 (5) | 4 (5) |
| get two keys | 32,768 | 19 (27) | 7 (8) | 8 (13) |
| list | 64 | 10 (15) | 50 (55) | 8 (10) |
| | 4,096 | 23 (25) | 9 (18) | 65 (77) |
| | 32,768 | 133 (158) | 65 (80) | 404 (587) |
| get all | 4,096 | 132 (143) | 103 (108) | 129 (153) |
| | 32,768 | 1,013 (1,217) | 807 (869) | 844 (959) |

`delete --prefix` took 0.13 s for 4,096 keys and 1.0 s for 32,768, in one run each. Each read waits for a fresh quorum, and the 50 ms are probably the sentinels' limit of 20 statements a second.
The slowest part is a value's own file, at 25 µs each.

## Results of deletions that a node has forgotten

`apply` reported such a deletion under seq 0, which the daemon dropped. So `applied` said `not-begun` for ever, and a failure never reached `check`. A deletion of a key that the program never held had no report at all.

A single mark, "all deletions up to this seq are done", would have had to wait for one failing key, or blame the others for it. So `apply` reports each key that it held, for all its deletions up to the last forgotten seq.
It adds one report for all other keys, once no key waits for a result. The query says which of its messages are deletions.

The test that was meant to overrun the node's memory of deletions had never done so: the lab raises `max_state_keys`, and that memory with it. It now sets the default.

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/transactions.md), which has the main rules.

### Changing keys

A **transaction** puts and deletes keys of one topic, together or not at all. Each key's message has a seq of its own, and the deletions come first.
The answer has the last seq, which stands for the whole transaction in [`applied`](../docs/guide/results.md): a node has succeeded once it has on every key, and has failed as soon as it has on one.
`--id`, `--wait`, `--timeout` and `--json` are as for `publish`, and so is the right that it takes.

`--if KEY=SEQ` has it refused unless the key's value has that seq, or with 0, unless the key has no value. `get --json` and `list --json` give the seqs.
On a topic with [standbys](../docs/guide/standby.md), name the source too: `KEY=SOURCE:SEQ`, `"SOURCE:SEQ"` in JSON, `(source, seq)` in Python, and `if_source` in C++.
The controller judges that against all that it has admitted, acknowledged or not. A retry with the same id is answered with the first try's seq, whatever has changed since.
If another controller keeps the topic too and has a value for the key, a condition that names no source fails. It first waits for a quorum to show what the other has acknowledged.
Only the controller that has kept the topic longest, or among equals the lowest source, takes a bare `KEY=0`. The others refuse it and name that one, since two could otherwise find the key absent at the same moment.
A revoked controller passes that role on at its fence, and its successor counts as a new keeper.

`delete` is a transaction of deletions. It succeeds for a key that has no value. A controller deletes only its own value, so another controller's stays in force.
`delete --prefix` lists the keys and deletes them in transactions of up to 64, so it is not atomic beyond that. A deleted key no longer counts towards `max_state_keys`, and its file goes within seconds.

A line for `publish --jsonl` has `put` or `delete` in place of `key` and `data`. Its keys must be UTF-8. A plain line may have `if` too.

### Reading keys

`list`, and `get` with several keys or `--prefix`, show the keys **as they were at one moment**. The answer is settled, has all that was acknowledged before the question, and has no part of a transaction without the rest.
A node refuses them where it could not [deny a key](../docs/guide/current-state.md#what-get-answers). If the topic became state only after its controller's first message, it answers, and warns that older keys are not kept.

| | prints, in the order of the keys |
|---|---|
| `list` | a key on each line, with control characters escaped. `--jsonl` gives `{"source", "seq", "key"}`, and `--json` all of those under `keys`. A key that two controllers have published is there twice |
| `get` | each key on a line, and then its value and a newline. `--jsonl` gives a line of JSON for each. It exits 1 and names the keys that have no value, after it has printed the others |

[After a revocation](../docs/guide/current-state.md#after-a-revocation), `list` leaves withheld keys out and says so, and a `get` that covers one is refused. The attacker may have replaced one key of a transaction,
and `apply` then hands over only the others, until that key is published again.

### Acting on deletions

A program that knows nothing of deletions would take one for an empty value. So none is given one unless it asks.

| | it asks with | and gets |
|---|---|---|
| `subscribe` | `--deletions` | a line with `"kind": "deleted"` and no `data` |
| C++, Python | `with_deletions` | a delivery of the kind `kDeleted`, or `"deleted"` |

A subscriber gets a transaction's messages one after another, each with the `transaction`'s first and last seq. After a gap it should `list` the keys again.

`apply` keeps the names of the keys that it has handed over in the file `CURSOR.keys`, and the seqs that its program has accepted in `CURSOR.accepted`. So it tells its program of a deletion however long it or its node was away.
`TORUSCAST_SEQ` is 0 if the node no longer knows the deletion's seq. `applied` still has its result.
It does not run the program for a key that is not in that file, so keep the file wherever the program's effects last. Keys that go with their topic, or are withheld, are not deleted. To remove such a key from the programs, delete it on a controller that keeps the topic, while `apply` runs.

No program is told of an attacker's deletion. The fence [lists those](../docs/guide/revocation.md#what-the-fence-records). In case it cannot, `CURSOR.fences` lists the keys that have outlasted it. If `apply` was away across the revocation and cannot tell who has deleted a key, it reports a failure until you publish or delete that key again.

Without `--deletions`, `apply` reports the deletion of such a key as failed, and `check` warns. The next start with the option hands it over. To give it up instead, stop `apply` and remove the file.

`apply` runs the program once for each key of a transaction, and tries a key that fails again until it succeeds or changes. So the program is between two states only while it has runs to come.
One that must switch all keys in one step should read them all in each run, with `toruscast get TOPIC --prefix P`.

### How it works

The controller puts all of a transaction's messages into one entry, which every node logs whole or not at all. A deletion takes the key's row out of the [table](../docs/guide/current-state.md#how-it-works-srcstate), and so out of the fingerprint.

| a deleted key cannot come back after | because |
|---|---|
| a restart | the log keeps the deletion until the value's file is gone |
| a gap | a table with a row too many lacks the stamp's fingerprint, and the node answers nothing from it. It drops the rows that its witnesses' pages lack, if that gives the fingerprint |
| a reimage, or a liar's answer | the node takes only rows that give the fingerprint |
| a revocation | a receipt is given only for the true table |

The node sends a reader the rows in the order of their seqs. A row that changes meanwhile moves to the end, and is sent again. So at the end the reader has the table as it is then, and the node has copied and locked nothing.
