# Adding up the bounds on memory

The totals here are from before [the MACs](seal-macs.md), which add 0.1 to 0.2 MiB.

**The problem.** A node had stayed near 64 MiB in every run, but [nobody had added up its bounds](lanes.md). We wanted the
sum to be 64 MiB. When we first added them, after cutting a link's queue from 5 MiB to 1.25 and passing backfill replies on at once,
they came to 121 MiB for a relay, 146 beside a controller and 170 on one. They now come to 50.7, 63.0 and 63.8.
[docs/memory.md](../docs/memory.md) has the table.

**Why we did not just shrink the constants.** That would have taken windows that lose the storm's rate, or an index that
keeps less history than is promised. Most of the gain came from holding things once, or not in memory.

| part | before, MiB | after | how | price |
|---|--:|--:|---|---|
| tallies, votes and cursors | 37.1 | 13.3 | votes are charged to their lanes (37e78b8), and the tallies have 12 MiB (d323975) | |
| the log's index | 16 | 1.9 | older slots are pages in the log (5f3f679) | a new record type, and a read of 2 KiB for up to 256 old entries |
| cache, backlog, newest entries, anchors | 18.8 | 7.5 | one budget, in which the cache gives way; an anchor is a header (298925a) | a reader that is a little behind goes to the disk sooner |
| the write buffer | 6 to 12 | 2 | a commit is written in pieces (298925a) | with direct writes, the disk syncs each piece of a commit over 2 MiB |
| publish ids | 12.5 | 2.7 | the file is written 2,048 records at a time (42c095a) | 32 small chores for a full history |
| the controller's index of ids | 5 | 1.75 | hash chains over a ring (42c095a) | |
| recovering or leading, with that index | 36 | 9.6 | one budget for all tails, and one for proposals and trimmed entries (196501d) | see below |
| proposals and staged entries | 10.5 | 9.5 | the window has 0.5 MiB more than the unsettled entries, and not 1 | |
| links | 12.1 | 6.3 | the batch that a thread is sending counts against the room (6fa4d5e) | |
| clients | 8 | 4.5 | half the budget (b414378) | about 60 clients can stall in a large publish before one is dropped, and not 120 |
| delivery times | 1.5 | 1.1 | a mark names its source in two bytes | |
| the roll call | 4.5 | 0.1 | no change but in the sum, which had put every node below this one for every controller. It now counts them | |
| the program | 16 | 14 | no change: measured again | |

**The index.** We weighed four designs on paper, and built the last.

- A sparse index needs a scan from the nearest slot. Forty sources share a segment, so a quiet source's entries lie megabytes apart.
- Packing the slots tighter would save about half.
- A file of its own needs its own writes, checksums, trimming and accounting.
- Pages as ordinary records get all four from the log. Recovery reads every record anyway, so it can check each page against the
  entries, and the index stays something derived.

The simulator's streams are mostly too short to page. So we also ran 3,000 seeds once with runs of two entries and one loaded page, and none failed.

**The tails.** Sharing equal entries is enough whenever the neighbours agree, but it is no bound. Keeping only the best-ranked
chain fails too, because a liar can name the best tip and withhold one entry. So the neighbours take turns once the budget is
full. That needs tails that differ by more than a megabyte, left by several crashes in mid-storm, and each liar then costs 11 s.

**What the list had missed.** Reading each bound again found five that did not hold.

- A record that waited for the disk counted only its bytes. For the smallest entries, the rest is twice as much.
- Backfill replies for all sources could arrive together, and were written however full the backlog was.
- A staged chain that had been dropped stayed in memory until the next segment.
- The clients' budget was checked only at the end of a turn, in which each of 256 clients could take a buffer of 68 KiB.
- A value that waited to answer a `get` was not counted against its client.

**What it cost.** On a 32-vCPU AMD EPYC (Zen 5) VM that other work shared, against 914da7b, with one run each but for the storm.
The first two rows are from before the smaller tallies, and the last two include other changes to the data path.

| run | p99, ms | | largest resident size, MiB | | catch-up, messages a second | |
|---|--:|--:|--:|--:|--:|--:|
| | before | after | before | after | before | after |
| `storm`, 3 s, tmpfs | 76, 33 | 99, 34 | 47 | 37 | | |
| `peak`, seconds 2 to 5, tmpfs | 13.8 | 14.0 | 31 | 35 | | |
| `outage`, seconds 11 to 15, tmpfs | 16.1 | 19.7 | 48 | 41 | 13,629 | 14,445 |
| the same at a third of the rate, on disk | 70 | 65 | 46 | 40 | 9,515 | 9,520 |

**What is left.** A node beside two controllers has a sum of 75 MiB. Half of each neighbour's 9 MiB is for rivals of what is staged.
To drop that, an acceptor would have to tell the controller how far it has staged, so that proposals could wait at the controller.
