# Adding up the bounds on memory

**The problem.** A node had stayed near 64 MiB in every run, but [nobody had added up its bounds](lanes.md). We wanted the
sum to be 64 MiB. **It is not:** it is 121 MiB for a relay, 146 beside a controller and 170 on one.
[docs/memory.md](../docs/memory.md) has the table, and the daemon now reports its own sum.

**What the list turned up.** Two bounds were far larger than anything needed.

- A link was dropped only at 5 MiB of queued frames, a figure left from when a whole tail was sent without asking for room.
  It is now 1.25 MiB. That saves 22 MiB, and 34 with today's tails.
- A backfill reply on its way down waited for the next step, in a buffer for each source and link: 16 MiB. It is now sent on at once.

**What went the other way.** [The wider windows](windows.md) add 4 MiB to the proposals of each neighbouring controller, and
12 MiB to a controller's recovery.

**What 64 MiB would take.** None of this is built. For a relay:

| change | saves, MiB | price |
|---|--:|---|
| charge each vote's place to its lane, and free the places | 19 | parent and child must count alike |
| keep the log's index on disk | 15 | a read for each lookup. A smaller index would instead shorten [the promised retention](../docs/rate-limits.md) |
| one budget for the entry cache, the tallies and the clients, in which the cache gives way | 9 | a slow disk is read back sooner |
| tallies of 12 MiB | 4 | in the simulator, a storm's first 0.3 s had a p99 of 65 ms and not 58 |
| drop a link as soon as its queue is full | 4.5 | every sender must be exact about room |
| write a commit in pieces of 2 MiB | 4 | several writes before one sync |

Together these bring it to about 65 MiB, and leave nothing for a controller or its neighbours. Those would also need ids that are saved
without a copy, and one budget for staged entries and proposals, and for the six tails.

**Why we did not just shrink the constants.** Without those changes, it takes windows that lose the storm's rate, or an index that
keeps less history than is promised. A true figure above the aim serves an operator better.
