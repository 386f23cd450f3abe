# Holes and gaps

**Two problems.** A stream had one window, at the lowest entry that the log lacked. One flipped bit in
old history moved it back there, and if the neighbours had trimmed that entry, live delivery stopped.
And a node that had consent to skip went on to the next advertised floor whenever it had waited a
second. With two parents restarting, that floor could be a single liar's. The simulator checked only
that a node did not skip unasked, so no seed had seen either.

## Repairing old history

| option | why not |
|---|---|
| Give a hole up at once | One bad sector would cost history that six neighbours still have. |
| Keep the one window, and give up after a while | Live delivery still waits for every repair. |
| A second window, filled by majority | A second tally, relay and cursor for every source on every node, and a child's live window would have to be fed from its parent's repair window. |

The entry after a hole already has a majority, and it names the hash of its predecessor. So the hole
is fetched backwards from whoever has it, and needs no vote. That took one class and two frames, and
the window now never moves back. It costs two things. Every neighbour is asked, so up to six times
the hole's bytes cross the links. And a node no longer passes on its parent's copy of an entry in
its hole, so until the repair it is one fault to a child that needs that entry. We judged that harmless,
and seed 67,445 showed that it was not: on a ring, a node with a hole stood between two reimaged ones,
and each waited for the other. So a node that is behind now passes a request up the asker's tree.

Neighbours with the same hole at first said nothing to each other, so they gave it up one after
another, 2 s apart, and a whole plane of them never did. Answering "I lack it" at once would lose entries that
are on their way in from the edge. So such a node passes the request up the asker's tree too, and
passes a refusal back. The paths are independent, so a liar still speaks for one tree only.

A loss is not written down. The next start asks again, which helps if a neighbour was only away.

The first version let a controller take publishes at once, with no memory of the publish ids in its
hole. Seed 10,872 sent a message twice. Ids are now kept apart from the entries.

## Skipping

A node now skips to the third highest floor and no further. A parent also used to pass its own
parent's floor on to a child that it could still serve from its log, and no longer does.

The wrong guess was that this was all. Floors differ from node to node, because segments end at
different entries. At the third highest floor two trees still lack the entry, so with one dead parent
the node would wait, skip again at the next trim, and never catch up. It cannot tell that case from two
liars and a restart, so no rule for skipping is both safe and live. A longer wait only moves the
problem. But the node need not give those entries up: it leaps over them, decides the next one by
majority, and has the backfill fetch the rest. The leap is bounded, because the neighbours go on
trimming during a long backfill, and a liar would have widened the gap that way.

Seed 32,366 then left nodes that were behind together waiting at different entries. We first blamed
the second that each leap waited, and shortening it did not help. A skip raises a node's floor, which
draws its children after it, and a leap told them nothing. Now the advert names the hole's end, and
they meet. The controller in that seed still stays `recovering`, at the very entry at which the old
code left it *stranded*: only three of its neighbours have it. The simulator recognised that limit by
a skip, and now recognises it by a leap too.

The check that no gap is wider than it must be found nothing in 2,000 seeds of the old code, because a
skip seldom met a stall. With an episode that arranges this, it failed at seed 92.

## Consent that ended too soon

At 4be225a, seed 491 took the whole bound of 5 s to catch up. One node stood still for exactly a second, which looked
like a lost wake-up, and was none. The node had skipped to the very entry that its parents had last named as their head,
while they were racing on and trimming. Deciding that entry counted as catching up, which ended the consent to skip. The
second was the wait for the acceptors' gossip, which brought one more entry and so began the node's patience anew, before it
could ask the operator again. Now a node doubts its heads after a gap as it does after a pause, for 300 ms. It also no
longer says `ready` in that moment. Keeping the consent while any tree names a higher floor would have let one liar keep it for ever.

With that one line, the seed takes 2.5 s at the same commit. The simulator looks for the end of a catch-up, and gives the
operator's consent, at intervals that grow by a quarter, so its figures come in steps: 2.5, 3.1, 3.9, 4.8 s. Seed 287 then
went from 2.5 to 4.8. There four nodes lose a race with their parents' trimming, which they had won, and wait for a consent of their own.

## The finer rules of the broadcast, and their reasons

[The manual](../docs/design/protocol.md) has the design.

**Shards.**

Four trees carry the entry's own bytes, and the two trees of the torus's longest axis carry parity.

**Round trips.**

Where every hop is slow, a fixed timeout fires on jitter, and the spare trees that it opens make the hops slower
still. So while entries flow a node **pings** its neighbours, at most once in 20 ms, in four entries and in four round trips, which count for up to 250 ms. A ping waits in the
same queues as a copy, and for the same turns. A node also probes a link every 250 ms while copies arrive on it or it is slow. It probes every other link once a second.

- Each link has an estimate that rises by a quarter of the difference, and falls by a sixteenth, or by up to half if pings are rare. One sample counts for at most four
  times the estimate, or 4 ms, so a pause of the node itself adds at most three quarters, or 1 ms.
- A ping carries its sender's figures, and three quarters of them count for that link too, for up to a second. So a node learns that the hops around it are slow.
- The node's **round trip** is that of its **third slowest** link. Whatever two liars say, and however late they answer, it is no
  longer than that of an honest link. Its **queueing** is found likewise, from what each link takes beyond the least that it has taken, less the wait in a full link's own queue.
- After a second in which no pings were due, the estimates are forgotten.

| what follows | | bounds |
|---|---|---|
| the timeout of a [pull](../docs/design/flow-control.md#pulling-puller-pull_server) | at least four round trips | from 4 ms |
| the [spares' least timeout](../docs/design/spare-trees.md#opening-spare_trees-overdue_timer) | 6 round trips for each hop | 10 to 400 ms |
| how long a controller gathers messages for one seal | two rests | up to 3 ms, or 8 where there are queues |

So the spares' timeout grows with the torus. With a round trip of 1 ms it is 36 ms at 4x4x4, and 144 ms at 16x16x16.
The timeouts decide only when a node asks for more, and never what it delivers. Liars can lengthen them by making honest nodes or
links slow in fact, as with a flood.

**Lanes and allowances.**

A replacement may be larger than what it replaces. The child then drops copies from the far end of
the lane, and the parent, which keeps the same account, moves its cursor back. Neither tells the
other.

Work that a neighbour could have done over and over is paid for from an **allowance** (`base/rate_limit`):
reading the log for it, passing on undecided copies, and making promises. Each decided entry earns
three times what it costs, so live traffic never waits for one. Each neighbour also has
[a bounded share of every turn](../docs/design/work-budgets.md), for its frames and for reads of the log.

**Steps.**

A turn steps only the streams for which a frame has come or a timer is due. A step decides what it can, and keeps the windows open. The **review** weighs extents, pulls and gaps.
A stream that keeps up is reviewed at a tick, every 200 ms, and any other at each step. Undecided shards lie in a few blocks that are used again (`shard_pool`), or on the heap while those are full.

**Retraction.**

An undecided copy counts only while every link on its path stays up. When a node loses the link to a parent, it forgets that parent's
undecided copies, and sends `Retract` to the children to which it had passed any on. They do the same, down to the leaves. An honest
parent sends its copies again on the new connection, and what a node has decided is never retracted. A node also retracts what it had passed on of the entries that it skips, and a copy that it should replace and cannot.

Stopping a compromised node takes its links down. So the copies that it planted are gone a few hops later, and cannot wait in the lanes until the
attacker has taken over another node. A false `Retract` reaches only the nodes below its sender in that tree, whose copies the sender could have withheld anyway.

**Extents.**

Each tree also carries an **extent**: where it believes the stream ends, and the oldest entry that it can still supply. Extents go out five times a second.
The **head** is the highest end that three trees name, so two liars cannot raise it. It shows how far a node lags, and bounds a gap.
Extents never decide a delivery, never trim a log, and never make a node `ready`: [that takes the quorum](../docs/design/readiness.md).

A tree's extent begins at the controller's neighbour. It names what the neighbour has decided, or, while its link to the controller is up, has known to be [committed](../docs/design/consensus.md) since the tick before last.
It takes more from the controller's own claim only where other trees bear that out.

**Gaps.**

If three trees say that they no longer have the entry that a node needs, the others are no majority.
The node is then `behind-retention`, and waits to be told to skip. A tree that is silent is no evidence, so
liars cannot cause a skip however long other parents stall. The node first waits a second for the entry, unless three of its neighbours have themselves gone past it.

It skips only entries of which three trees say so, that is, up to the third highest floor, so liars cannot widen the gap. The first entry after it needs a majority and a signature like any other,
and brings the [current state](../docs/guide/current-state.md) back.
It skips only entries that have [settled](../docs/design/quorum.md#retention), and leaps over the rest of the gap, since the controller's neighbours may have the last copies of those.

The consent lasts until the node has decided the entry at which the gap ends, and has reached the head while four trees are heard.
It outlasts a gap or a pause by at least 300 ms, because the heads that the node has heard of may be out of date.
A compromised controller and one liar can cause a skip in that controller's stream. [Its revocation](../docs/design/consensus.md#revocation) takes that back.

Two trees may still lack that entry, and then one dead parent would stop the node. So a node that has consent, and has decided nothing for a second, **leaps** to the next floor, but never past the head.
A leap gives nothing up: it leaves a hole, which is filled as below. It spans at most a window, or a quarter of what the node lacks, unless the node is **cornered**: it has heard
from four trees, but for 3.5 s, not counting a pause of its own, no majority has voted, and some tree says that it lacks the entry. A cornered node says `behind-retention` even if only one or two trees have trimmed, so that it can be given consent. A
parent tells a child that waits at its hole where the hole ends, so that nodes which are behind
together leap to the same entry. That never counts towards a skip.

Liars can cause a leap, even over acknowledged entries that the controller's neighbours have only staged. So a neighbour keeps the staged entries that lie in a hole, on disk too,
until that hole is closed. It offers them to the others, and fills its own hole with those to which the hashes lead back. If those of several leaps would come to more than 4.5 MiB, it puts the next leap off. A node that has decided nothing since a gap may keep twice that.

**Holes.**

Damage to old history leaves a **hole** in the log, whether a start, a read or
[the scrub](../docs/reference/log-format.md#damage-while-the-node-runs) finds it. The window stays at the stream's end, so live
delivery does not notice. The entry after a hole was decided by a majority, and names the hash of
the entry before it. So the node asks all its neighbours for the missing entries, newest first, and
checks each against the next. One neighbour that has them is enough, and a liar can forge nothing.
A neighbour that is itself behind, or has the same hole, passes the request up its tree and the reply back.

Until then the node is `catching-up`, a subscriber that comes to the hole waits there, and a child
that needs those very entries does without this tree. Once three neighbours say that they no longer
keep an entry, and the others have not supplied it within 2 s, the rest of the hole is **lost**. For an entry that has not settled it takes five, unless three sentinels besides its controller say that they have trimmed it.
Subscribers then see a gap, and `status` and `check` name the seqs. Each start tries again.

If every node has the same hole, all requests end at the controller. Each request carries a *radius*, within which all nodes are known to lack the entry:
one more than the least of the neighbours' radii, where a neighbour that is silent or away counts as 0. The controller refuses once its radius covers the torus and it has been asked
for 10 s, or 2 s if three of its neighbours have trimmed the entry. The refusals go back down the trees. So the hole stays open while any node is away, since that one may have the entry. `toruscast skip-gap` then gives it up, on a node
that has waited 10 s and most of whose neighbours lack the entry too.

If a start finds a source's newest entries damaged, there is nothing to check them against, so they come by majority as
they first did. If the neighbours have trimmed them, the node leaps over those that its log knows it
had, without waiting for consent.

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### Gaps (`gap_policy`)

Logs are trimmed, so a node that has been away for long may need entries that its neighbours no longer keep. Five times a second, each tree reports the oldest entry that it can supply, and where the stream ends.

If three trees no longer have the node's next entry, no majority is left for it. The node then **skips**: it gives those entries up for good, says so in its log and its metrics,
and tells its subscribers of the **gap**. With `skip_gaps = false` it first says `behind-retention`, and waits for `toruscast skip-gap`. It skips only what three trees say that they lack, and silence is no evidence, so two liars can neither cause a gap nor widen one.
A compromised controller and one liar can cause gaps in its own stream.

Where it is not certain that the entries are gone, the node **leaps** instead: it goes on at a later entry, and still tries to fill the hole. There are two cases:

- The entries have not [settled](../docs/design/quorum.md#retention), so the acceptors may have their last copies.
- Only one or two trees have trimmed them, but others are down, so no majority comes. The node leaps after 3.5 s of that. If too few trees know where the stream ends, the sentinels say so.

### Holes (`backfill`)

A **hole** is a run of entries that is missing from the middle of a log, after a leap or [damage](../docs/reference/log-format.md#damage-while-the-node-runs). The entry after it was decided, and names the hash of the one before.
So the node fetches the missing entries from its neighbours, newest first, and checks each against the next. One neighbour that has them is enough.

Meanwhile the node is `catching-up`. New messages are delivered as usual, but a subscriber that comes to the hole waits there.
The hole becomes a gap once three neighbours say that they no longer keep the entries, and the others have not supplied them within 2 s. Unsettled entries usually take five neighbours.
If every node that is up has the same hole, it stays open while any node is away, or until `skip-gap` gives it up.
