# A node that had caught up trimmed a quiet controller's newest orders first

**How it showed.** The least retention time was 29 s, and one controller was busy. A node stopped, five orders were acknowledged at a quiet controller, and three of the node's
neighbours were replaced, one at a time. Each of them trimmed four of the orders when those were under 12 s old. The node came back after 13 s, and never got them.

**Found by** an independent tester.

**Cause.** Retention goes by the order in which a node wrote. One that catches up fetches all sources at once, so a quiet source's whole history lands in its first
segment, and a full log of the busy source's older entries follows.

**Fix.** One roll before a segment is trimmed, the log [writes its young entries again](../../docs/reference/log-format.md#retention), by the same path that replaces a damaged entry.
An entry does not say when it was published. But it is certainly old if its segment is, or if more of its source has followed it than the rate allows in the least retention time.
All others count as young. They fit, because that time is the one in which all rates together fill the log. No format changes.

We first kept a due segment for one more roll, in the spare's place. In the random test the files then often passed `retain_bytes`, and beginning the next segment early did not
mend that. So the log looks one segment ahead, and keeping a segment is only the fallback. That test also showed that a source's newest entry must be rewritten with the others:
a trim that carries it drops all before it.

A second tester found that the first version forgot that [full entries](entries-limit-bytes.md) may come faster than `max_entries_per_s`, and that `status` gave the least time for `retain_bytes`
even on a disk too small for that. The log now works out that time once, for both.

**Cost.** The least retention time is shorter by one segment's worth, which is 0.8% by default. A node that keeps up holds as much history as before.
After it has caught up, a node may pause its appends while it rewrites, and it reads those entries on its loop's thread. A rewritten entry may outlive `retain_age_s`, since its age begins again.
After a crash in a rewrite, the files were up to 2.2 segments over `retain_bytes` for a while in the random test, against 0.9 after other crashes.
The protection is as long as the least retention time, so it is worth little with the default rates.

**Test.** `CatchingUpTest` and `OutagesTest` in `tests/log/rewrite_test.cc`.
