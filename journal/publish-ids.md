# Remembering publish ids past retention

**The problem.** A controller rebuilt its publish ids from its log. A review killed one under load,
let another controller's traffic turn the logs over, restarted it, and saw retries with the same id
delivered twice. At peak the default retention is under five minutes, so an ordinary repair was
enough. The simulator had missed it, because its clients did not retry in seeds with short retention.
Once they did, 27 of the first 10,000 seeds failed.

An arbitrary id that is not in memory may be fresh or forgotten. So the controller must either keep
its memory, or know that it has lost it and say so.

**Options.**

- *Only requests that carry a bound,* such as the last seq that the client saw. This is exact, but
  does nothing for a plain id, and a client that has reconnected has no bound unless it stored one.
  It is kept as an option, inside the id, so that no interface had to change.
- *Refuse ids for a while after a loss.* A client that retries for longer is then sent twice.
- *Keep each source's last stretch of entries.* 65,536 entries can be 4 GiB. A shorter stretch covers
  the publishes that were in flight, and not a retry of one whose answer the client dropped.
- *Keep the ids as current state, on every node.* Forty controllers would take 100 MiB on each node,
  for something that only a controller reads.
- *Have the neighbours keep them, and believe three that agree.* It needs no change to the entry, but
  it needs three complete copies, and cannot join the parts that different neighbours hold.
- *Have the neighbours keep them, and chain them by hash from the entry's header* (chosen). The
  newest entry, which is never trimmed, then says exactly what is missing and authenticates whatever
  is offered. Because any record can be checked, the history can take candidates from wherever they
  turn up: the file, an entry that fills a hole, a peer, or a staged entry that a skip is about to drop.

**Why `skip-gap` does not also forget lost ids.** Operators run it by habit, and `skip_gaps` runs it
for them. A controller that was merely waiting for a slow neighbour would then send retries twice.
Forgetting has a command of its own, which is refused unless ids are missing.

**Why a controller skips its own stream unasked.** It could not publish until somebody consented,
and consent changed nothing: the entries were gone from its neighbours either way. The only harm in
the skip had been the loss of the ids.

**What it did not fix.** Of seeds 0 to 199,999, those with short retention broke no promise, and 25
ended stranded. In none of them were ids missing. In each, the controller needed an entry that too few
neighbours still held. That could be closed by having each entry name the last one that a majority
had decided, and having the neighbours keep all later ones. It was not built.

## How the chain is kept, and what it costs

The ids of a source form a hash chain (`wire/id_chain`). A **record** is a message's seq, half the
SHA-256 of its topic and id, half the SHA-256 of the record before, and 64 bits of a SHA-256 of its content. The controller
computes that last one and stores it in the message, so no other node hashes the data for it. Every entry's header names the number
of records before it and the digest of the last. Every node checks that, so even a compromised
controller cannot name ids that it never sent. It can only begin a new chain, as `forget-ids` does.

The controller and each of its neighbours keep the latest 65,536 records (`ports/id_history`).
They take them from the entries that they log, and write them to a file before retention trims those
entries (`log/id_snapshots`). Logs never trim a source's newest entry, so a node always knows where
the chain ends, and thus whether it lacks a record.

A controller that lacks records asks all its neighbours, and a neighbour asks the controller
(`consensus/id_sync`). Records come newest first, and each must hash to what the one after it names.
One honest holder is therefore enough, however many lie. Only when its records are complete does the
controller build its index of them (`consensus/dedup_cache`) and take publishes with an id.

A controller whose neighbours have trimmed entries of its own stream that it lacks skips them by
itself, since it needs only the newest entry and the ids to go on. Its subscribers see the gap. For
the other controllers' streams it waits for `skip-gap` like any node, and publishes meanwhile.

A full history is 3 MiB in memory and as much on disk, for a node's own source and for each
neighbouring controller. The memory is part of [the sum](../docs/design/memory.md), and the file comes on top of `retain_bytes`. The file is written
about twice in the time that the log takes to turn over, and first when the log is half way to a limit. It is also written about once for each 128 MiB of log, because
[a start](../docs/reference/log-format.md#a-start) must scan back to the first id that is in no file. Every entry is 32 bytes longer, and every
node computes two short hashes for each id. A message with an id is 8 bytes longer, and its controller hashes its data once more.

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/publish-ids.md), which has the main rules.

### Publish ids

A publish that gets no answer, or *unknown*, may or may not be delivered. The client settles it by
publishing again, on the same controller, with the same topic, id and content. Each topic has ids of its own,
so the right to publish one topic gives no power to have a message of another taken for a retry.

### What a retry gets

| the id | the answer |
|---|---|
| is among those, and was used for [other content](../docs/guide/publish-ids.md#what-counts-as-the-same-message) | *refused*, with the first seq in the reason. Nothing is sent. |
| has the form `after:SEQ:NAME`, and the controller has forgotten an id that came after SEQ | *unknown*, for good. Nothing is sent. |

Only later publishes with an id count towards the 65,536. Time, retention, restarts and lost disks do not. A node that is not a controller answers *unknown* to every id, since the source may have [moved](../docs/guide/renumbering.md).
A client that has lost its grant gets *unknown* for an id that may have been sent.

### What counts as the same message

A retry has the first try's key, data, targets, conditions and `after`, and expires if that does. The order of a transaction's keys does not count. **When it expires is not compared,** since `--expires-in` gives a later time at
each try. The first try's time stands, so a retry never prolongs a message: use a new id for that.

If the id was stored in log format 14 or less, and its message has been trimmed, the content cannot be compared. The answer is then the first seq, with a warning.
If the message has targets, and the id is from before a renumbering, the answer is *unknown*.

### The limits

- **A plain id may be sent again once 800,000 later ids have gone through that controller.** That takes three hours at 75 a second, and four minutes at 3,000. Restarts and power cuts do not shorten it.
  A controller that has lost its disk, gone back to a backup or moved to another host is sure only of the latest 65,536, which its neighbours keep for it. No bounded memory can tell an arbitrary old id from a fresh one. A client
  that may retry later than that should use an id of the form `after:SEQ:NAME`. SEQ is a recent seq
  of this controller that the client saw before its first try: its last acknowledgement, or
  `delivered` in `status`. Such an id is never sent twice, whatever happens. Nor are the retries that a [`ReconnectingPublisher`](../docs/guide/clients.md#reconnection) makes, with any id.
- **If neither the controller nor any acceptor has the ids,** it answers *unknown* to every publish with an id, until an operator runs `toruscast forget-ids`. After that, a retry of an earlier plain id is sent again.
  Acceptors get lost ids back from their controller, so do not reimage them all while it is down.
- **The successor of a [revoked controller](../docs/guide/revocation.md) forgets the ids,** since the attacker could have used those of coming messages.

### How it works

The ids of a source form a hash chain (`wire/id_chain`), and every entry's header names its end. The controller and its acceptors keep the latest 65,536 records, and write them to a file before retention trims their entries.
That takes 3 MiB for each source, in memory and on disk. The controller also keeps eight bytes of each of its latest 800,000 ids, and saves them along with the records.

A controller that lacks records asks its acceptors, and checks each against the chain. One honest holder is therefore enough. It takes publishes with an id only once its records are complete.
