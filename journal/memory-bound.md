# Adding up the bounds on memory

The totals here are from before [the MACs](seal-macs.md), which add 0.1 to 0.2 MiB.

**The problem.** A node had stayed near 64 MiB in every run, but [nobody had added up its bounds](lanes.md). We wanted the
sum to be 64 MiB. When we first added them, after cutting a link's queue from 5 MiB to 1.25 and passing backfill replies on at once,
they came to 121 MiB for a relay, 146 beside a controller and 170 on one. They now come to 50.7, 63.0 and 63.8.
[docs/design/memory.md](../docs/design/memory.md) has the table.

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

## Every bound

These figures are in MiB, for 16x16x16 with a controller at every hundredth node and the default settings.

| every node | | reaches its bound when |
|---|--:|---|
| the program | 14 | always. It is measured, and not enforced: see below |
| the tallies: shards and votes | 12.8 | every lane of every source is full |
| the children's cursors and pulls | 0.7 | every child in all four families has been sent 256 entries |
| [MACs](../docs/design/seal-macs.md) | 0.1 | always |
| [the log's index](../docs/reference/log-format.md#a-segment) | 1.5 | the log holds 11,200,000 entries, and eight readers of each source are far behind. Each further 40 GiB of `retain_bytes` adds 0.2, so the sums stay within 64 up to 120 GiB. Beyond that, raise `segment_bytes` in proportion |
| the log's backlog, newest entries and cache | 7.5 | there is any load: the cache takes what the other two leave |
| the write buffer | 2 | the log has written 4 MiB |
| links | 6.0 | no neighbour reads |
| [clients](../docs/reference/client-protocol.md#limits) | 4.4 | 1,024 subscribe, and others fill the shared buffers |
| delivery times | 0.8 | after 46,000 deliveries |
| the roll call | 0.1 | all controllers call at once. It depends on how many nodes lie below this one in their trees, and is at most 0.16 for each controller |
| [the quorum](../docs/design/quorum.md) | 0.3 | two lying sentinels each name 256 streams that the manifest lacks |
| **a relay** | **50.3** | |

| in addition | | |
|---|--:|---|
| for each neighbouring controller: proposals and staged entries | 9.6 | it proposes rivals of all that is staged, while this node fetches a long trail of committed entries, and keeps the digests of five peers' chains |
| on a controller: recovering or leading | 8.6 | it leads, seals at its full rate, and fetches entries that it has trimmed. Recovery takes 6.4 at most |
| ... its own roll calls, [back-pressure](../docs/design/back-pressure.md), and its keys for MACs | 1.3 | |
| for either: [publish ids](../docs/guide/publish-ids.md) | 3.3 | the controller has used 65,536 ids. Each further one adds 3 |
| **the neighbour of one controller** | **63.3** | |
| **a controller that has none beside it** | **63.6** | |

**The program** is the resident size of an idle node with 40 controllers, which we measured at 13.6 to 13.8 MiB on Debian 12.
About 3 MiB of that are its own heap, stacks and data. The other 10.6 are pages of the executable and of shared libraries,
which other processes share and the kernel can drop. They did not grow under load.

These are outside the sum:

- The kernel's socket buffers, which Linux by default lets grow to 4 MiB out and 6 MiB in for each link, and the page cache.
  A client's socket holds about 200 KiB each way, and up to 4 MiB of deliveries once it has shown that it reads them at once.
- Entries that are being [pulled](../docs/design/flow-control.md#pulling-puller-pull_server) although some of their shards have come. The lanes keep room for one or the other, so the excess is at most two thirds of the tallies, and usually nothing.
- At a controller's neighbour that has [leapt](../docs/design/protocol.md#gaps-gap_policy), the staged entries in its hole, until that is filled: at most one more chain, of 4.5 MiB.
  Gaps in a row, with nothing decided between them, can pass two chains, and both may stay until their holes are filled. The node then stages nothing more until it has decided an entry.
- The allocator's headers, and free memory that it keeps.
- The fixed part of each proposal, with its proofs.
- The index's records for segments that damage or their age has cut short: 9 bytes for each source in each. A hole takes 112.
- The list of the segments and their files, at about 300 bytes for each.
- Scratch buffers, handshakes and the threads' stacks beyond what an idle node has.
- The scrub's buffer of 256 KiB. While it checks a segment that is damaged, also 8 bytes for each entry there, which is about 2 MiB at most.
- A busy log's first write buffer, for the few milliseconds in which a chore makes the huge page that replaces it.
- [Results](../docs/guide/results.md#limits), if they are used: 2.0 MiB on a node that runs `apply`, and while a controller asks, 1.1 on each node and 8.1 on itself.
- [Large values](../docs/guide/large-values.md), if any are sent: 3.8 MiB of chunks under way, 0.5 for uploads and readers, and 250 bytes for each value that the node keeps, which is 1.3 MiB at most beside the state's.
- [Current state](../docs/guide/current-state.md#limits), if controllers keep any: about 1 MiB for each one's 4,096 keys, and 2 MiB in all for values.

While a node opens its log, it holds the slots of any index pages that are damaged, which come to 85 MiB if all are. It writes
them out again before it has tallies or links.

In `bench/storm.toml` the largest resident size was 37 MiB. In `bench/outage.toml` it was 41 MiB, although most of those 48 nodes
are controllers with five or six more beside them. Such short runs fill neither the index nor the histories of ids.

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### Memory

Everything that a peer, a client or a slow disk can make grow has a bound. **With the defaults and 40 controllers, those in the table add up to less than `memory_bytes`, which is 64 MiB.** [Some more](../docs/design/memory.md#outside-the-sum) come on top.
Each further controller beside a node adds 12 MiB, so place controllers three or more hops apart where memory is short. Whatever you add to `memory_bytes` goes to the tallies.

[`daemon/memory_bounds.cc`](../src/daemon/memory_bounds.cc) computes a node's sum, and `status --json` gives it as `memory_bound_bytes`. These figures are for 16x16x16:

| | MiB |
|---|--:|
| the program, as measured while idle | 14 |
| the tallies | 12.8 |
| the log's index, backlog, cache and write buffer | 11.0 |
| links | 6.0 |
| [clients](../docs/reference/client-protocol.md#limits) | 4.4 |
| all else | 2.3 |
| **a relay,** with 2 MiB that it [shares with subscribers](../docs/reference/client-protocol.md#the-shared-buffer) | **52.5** |
| **an acceptor,** with staged entries and publish ids | **63.5** |
| **a controller** | **63.0** |
| a controller with the fingerprints of its latest 900,000 publish ids, which are [outside the sum](../docs/design/memory.md#outside-the-sum) | 72.0 |

### Outside the sum

A hard limit, such as a cgroup's, needs room for these too. That is why the systemd unit sets none.

- The kernel's socket buffers grow to 10 MiB for each link, and up to 4 MiB for a quick subscriber. The page cache comes on top.
- A relay that becomes a controller or an acceptor keeps its shared buffer until it restarts.
- Entries that are being [pulled, or copied in bulk](../docs/design/flow-control.md), can exceed the tallies by about two thirds and 1 MiB, and usually do not.
- An acceptor that has [leapt](../docs/design/protocol.md#gaps-gap_policy) keeps up to 9 MiB of staged entries until its hole is filled.
- [Results](../docs/guide/results.md#limits) take a few MiB on each node, and more on a controller that asks for them.
- [Large values](../docs/guide/large-values.md) take up to 5.6 MiB, and 0.1 MiB more on a controller that sends them.
- [Current state](../docs/guide/current-state.md#limits) takes about 1 MiB for each 4,096 keys, twice that while a table is mended after a gap, and 2 MiB for values.
- A controller needs 1 MiB for each 100,000 [publish ids](../docs/guide/publish-ids.md#the-limits) that it has taken, up to 9 MiB.
- A start with every index page damaged takes 85 MiB for a moment.
- The allocator, the threads' stacks and [some small buffers](memory-bound.md#every-bound) are not counted.
