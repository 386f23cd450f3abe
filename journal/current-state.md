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
