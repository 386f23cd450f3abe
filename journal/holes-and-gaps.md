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

[The manual](../docs/protocol.md) has the design.
