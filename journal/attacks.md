# What two hostile nodes can cost the others

We read the protocol as someone who owns two nodes, controllers or not. Each finding has a test in
`tests/sim/attack_test.cc`, which plays the neighbours of one real `Node` and counts what it does.
The counts are from those tests before the fixes; where time matters it is 10 simulated seconds.

| attack | before | the test's limit |
|---|---|---|
| reconnect, and ask for a 2 MB log from entry 1 | 197 MB read | 52 MB |
| a window of one byte, so that entries are read and never sent | 123 MB read | 52 MB |
| a controller fetches the same entries | 493 MB read | 52 MB |
| replace undecided copies, which every healthy node below passes on | 511,744 copies | 5,000 |
| a controller bids and prepares ever higher | 4,000 records | 300 |
| a controller leads ever higher, while the disk is busy | 2,000 records in memory | 1 |
| a controller's every Stage makes the node add up all that it has staged | 1,000 sums | 1 |
| promises with false signatures, to a controller that is recovering | 1,000 checks | 1 |
| close and open a window, so that a controller proposes again (came with the fix for a skip) | 2,006 frames | 400 |

The worst was the fourth: it alone reaches past the attacker's neighbours. One way to make a
controller contradict itself needed no attacker: see [source-recovery.md](source-recovery.md).

**Allowances.** The first five, and reopening a window at a controller, have the same work done again
and again. A plain rate limit would slow honest catching up, or have to know the cluster's load. A
limit on replacements for each place is dodged by crowding a copy out and adding it anew. So each
kind of work draws on an allowance that decided entries fill. Both alternatives were dropped on paper.

**Looked for and not found.** An abort on a peer's numbers; memory that grows past a lane, a tail or
the staged limit; chatter about extents that travels (tested); a healthy node blamed for a bad frame
(the simulator now checks this in every seed).

**What remains.**

- A neighbour gets its first 16 GiB of the log at full speed, as a wiped one must. A cold read
  for a controller's fetch holds up the node's one thread; for a child it no longer does.
- A compromised controller can publish, or have its neighbours stage, as fast as disks go.
- While an entry has four votes and too few true shards, which takes a third tree being late, a
  liar's each new shard costs another attempt to rebuild it, at most once a step.
- A neighbour that chatters keeps a quiet node pacing its writes, as a busy one does.
- Two liars beside a controller that restarts keep it recovering.
