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
