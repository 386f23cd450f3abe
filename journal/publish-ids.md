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
