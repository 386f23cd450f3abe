# State that outlives retention

Keeping each key's newest message is easy. The hard part is the node that has skipped a gap. A
signature shows that a message is true, but not that it is the newest, nor that no key is missing.
The answer had to hold with two liars beside the node, with a whole block reimaged, and with the
controller dead. Only the last of these options was built; the others were weighed on paper.

| option | why not |
|---|---|
| The controller sends each key again before retention takes it | It needs no new frames, but a dead controller's state dies with retention. The controller cannot know the shortest retention in the cluster. A refresh uses up a seq, or needs a second kind of message that every reader must pass over. All nodes write the whole state again in each period, and a node still cannot tell when it has seen every key. |
| Neighbours vote on a snapshot at an agreed index | In a reimaged block a node has no four neighbours that know, so votes must be relayed down the trees: a second tally, window and relay. All must keep a snapshot at one index while the stream moves on, and their floors differ. |
| The log carries forward the entries with current values | It says nothing of completeness, and up to 272 MiB a controller would be written again in each turn of the log, on the commit's path. |
| **The controller signs a fingerprint of its state into every entry** | Chosen. |

With the fingerprint, the vote has already happened: the newest entry came by majority, and every log
keeps it for ever. What is left is a download that checks itself, from any one neighbour. It costs a
field in the entry, a hook in the controller and a hook in retention.

Smaller choices:

- **The stamp lists the topics.** Otherwise adding one would need all configs to change at once, or
  fingerprints would differ while they were rolled. Each topic has the index from which it counts, so
  replaying an old log cannot bring back a key that was dropped with its topic.
- **No deletes.** Then a table is a maximum over rows, and the order in which log, files and pages
  arrive does not matter. Nobody needs a snapshot. The price is that only dropping a topic frees keys.
- **A flat hash.** An XOR of row hashes would be incremental, but a liar could solve for it. A Merkle
  tree is not needed at 4,096 keys. It came [later](applying-state.md#many-keys), with a higher limit.
- **Files are written late, and the log waits for them.** A file for each message would cost a sync
  each. Saving just before a trim leaves a hole: a node that starts after a long stop trims by age
  while it opens its log.
- **No newest across controllers.** Clocks could order them, and a wrong clock would then hide an
  order silently. `get` refuses instead.

## Measured

One run, 3x3x3 on one busy 32-core machine. 4,096 messages of 2 KB reached all logs in 0.42 s on a
plain topic, and in 0.44 s as 4,096 new keys. A wiped node was `ready` after 1.0 s, and had all of
them after 3.5 s. The cost at peak load with state topics has not been measured.

## What failed

The first test of a reimaged block waited in vain for an answer. Its block held the second controller
and three of that one's neighbours, so that stream could not recover, and `get` was right to refuse:
that controller might have published the key. But it also refused with `--source`, because it asked
whether the whole node was ready. It now asks only about the controllers that count. The test keeps
its faults and checks both answers, and a second one wipes 27 of 64 nodes.

These tests also ran `log dump` on nodes that were trimming, and once it called a sound log damaged.
A segment had gone between its scan and its read. It now scans again and goes on where it was.

**What it costs the main job.** `bench/peak.toml` for 3.5 s with logs on tmpfs, three alternating runs
on a quiet 32-vCPU Xeon VM. Before it (6b31479): p99 20.3, 20.0 and 19.6 ms, at 0.33, 0.33 and 0.32
core. After it, unconfigured (1071273): 20.2, 19.7 and 18.9 ms, at 0.33, 0.33 and 0.31.

## The finer rules, and their reasons

[The manual](../docs/guide/current-state.md) has the design.

**After a revocation.**

Subscribers and `log dump` still see every message up to the fence. If the attacker has left a topic out of its stamps, its messages there
still count as state, and `apply` does not run them as orders, provided that the topic was in that controller's `state_topics` at the time.

The attacker may have stamped an older table, which a node that has missed an update would take for the newest. So the seq holds only if more than half of the sentinels find the stamp at the fence to be true.
Where the fence is known already, the option takes a receipt instead, which `toruscast good-state` prints after the same test. A node can tell if its **checkpoint** is no later than the good seq.
That is the last stamp which it had to believe, after a gap or to take rows from its neighbours, or that took a key away. It is the name of an empty file, `checkpoint-SOURCE-SEQ`.
Every other node then checks its table against that stamp as usual, also after a reimage. One that has not reached the fence hands over nothing.

It begins empty in any case if the attacker's last stamp keeps a topic that is not in its `state_topics`. An attacker can also destroy the table, by a false
stamp or by dropping the topic. `get` then says that the node has no complete table: name no seq in that case, or the clean controller waits for that table.
For the same reason, a key that is missing from a table that was taken over is never said not to have been published.

**Fetching and files.**

After a gap a node's table lacks rows, and the first entry shows it: the fingerprints differ. The node
asks all its neighbours at once for their rows, and takes them once two [witnesses](../docs/guide/current-state.md#witnesses) have given answers that give the table the stamp's
fingerprint. So a neighbour that answers slowly or falsely delays nothing. While the table is not whole, each
neighbour is asked again in 0.5 to 4.6 s, by the size of the answer. It asks all neighbours for the messages, and takes each only if it has its row's hash.
Each is asked for up to 31 at a time, and for fewer if they are large. It hands over as many values as it has keys, and then 64 MiB more, before it limits the asker's rate. So a reimage takes time in proportion to the state.

A message that has been the newest for a second or two is copied from the log to a file beside it,
`state-SOURCE-HASH`. The log is not trimmed past it until that is synced. On [a small disk](../docs/reference/log-format.md#retention) it may be copied sooner. A log with no
limit on its size or age keeps the messages itself, and has no such files until it outgrows [the end that a start scans](../docs/reference/log-format.md#a-start). A file that does not match
its name or cannot be read, then or at a start, is fetched again. The scrub does not read these files, so damage to one is found only when it is asked for, or at a start.

A node deletes a file once a newer message for its key, or its deletion, is on disk, or its topic has been dropped. Any other file that
it cannot use may be a last copy. So it stays until the table has the controller's fingerprint and all its values.

A reimaged controller gets its table back in the same way. Meanwhile it repeats its last stamp,
publishes its other topics, and holds back or refuses the state topics, and any that this stamp still calls retired.

The successor of a [revoked controller](../docs/guide/runbook.md#revoking-a-compromised-controller) takes the
table over [only if it is told to](../docs/guide/current-state.md#after-a-revocation). A compromised controller's stamp can vouch for rows that were never sent, so its successor
otherwise keeps every topic only from its own first entry on, and the operator publishes the keys again. It goes on naming the topics that used to be state, so that `apply` does not replay their values.

**Witnesses.**

A compromised controller can stamp rows that no entry ever held. So a node takes rows only from as many independent witnesses
as the fault budget, two on six links, and the controller is never one of them. If the controller lies, at most one other
node does, and so one witness is honest. An honest node's rows come from its own entries or by this same rule, so **every row
that a healthy node has was once in a delivered entry**. Under a false stamp its table stays unproven, and `get` refuses that controller's keys.

Inside a reimaged block that is two planes thick, a node has only one neighbour that knows the rows. So a node that has heard them from one
witness passes them on as *hearsay*, and names that witness. Hearsay rests on both nodes, and two answers are independent if they
rest on no common node. They must also stand at the same time, so that [liars in turn](bugs/witnesses-in-turn.md) do not add up. Two adjacent nodes that have the state, other than its controller, are thus enough for a whole torus.

**Costs.**

- Lowering `max_state_keys` deletes nothing. A node notes the highest limit so far in the name of an empty file in its data folder, `max-state-keys-N`.
- Single keys can be [deleted](../docs/guide/transactions.md). **Taking a topic out of `state_topics` or `topics` drops its keys on every node.**
  The stamp goes on naming a dropped topic, if the 12 have room for it, so that `apply` never replays its old values.

- The files come on top of `retain_bytes`: at most 68 KiB a key, and a replaced one stays for about
  two seconds. The tables come on top of `memory_bytes`: about 1 MiB for 4,096 keys, twice
  that on their controller, and 2 MiB for messages on their way to files. While a node fetches a
  table, it holds one more copy of the rows that it lacks for each neighbour, and one for each table that waits for a witness.
- Every node hashes one path of the Merkle tree for each key that an entry changes, and each
  state message once more. Without state topics there is no stamp, file or frame.

## Rare limits

These hold in 0.4.0, beside [the main limits](../docs/limits.md).

- [A removed controller](../docs/guide/live-changes.md) keeps its share of each node's memory, and its state files, for good. After a renumbering it can be neither added again under its number nor revoked.
- Each key of state can take a file of 4 KB on every node, however small its value.

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/current-state.md), which has the main rules.

### How it works (`src/state`)

A controller has a **table** with a row for each key: the message's place and hash. It ends every
entry with a **stamp**: its state topics, and the table's **fingerprint**, the root of a Merkle tree over all rows.
Every node builds the same table from the entries that it delivers.

After a gap or a reimage, the fingerprints differ. The node then asks its neighbours for their rows, and takes those that give the right fingerprint. It takes each message only if it has its row's hash.
So neighbours cannot alter, roll back or withhold a key unnoticed. This needs no live controller, since logs never trim a source's newest entry.

A value is copied from the log to a file `state-SOURCE-HASH` before the log is trimmed past it. A damaged file is fetched again when it is read, or at a start.

### Witnesses

A compromised controller can stamp rows that no entry ever held. So a node takes rows only from two independent **witnesses**, neither of which is the controller. If the controller lies, one of them is honest.
A node that has heard only one witness passes its rows on under both their names, so two adjacent nodes that have the state are enough for a whole torus.
If only one node has it, copy that node's `state-*` files into the folders of two adjacent nodes while they are stopped, or publish the keys again.

### Limits

- A topic that was kept before the cluster had a manifest stays state while it has keys, even if no version lists it. It counts towards the 12.
