# What an entry costs in our own code

**The problem.** At peak a relay spent about 120 µs on an entry. Of all nodes' samples, the kernel had 34%, libcrypto 29%, our own
code 22% and libc 10%. Our share was flat: no function had 1%. Functions that do next to nothing had the most, such as
`ChildProgress::first_outdated` with 0.7%, which read one counter. A node has 40 sources and rests between turns, so a
source's state has usually left the caches when its next entry comes. The same containers also made the bound on memory large:
places for votes and cursors came to 20.7 MiB, because a vector never gave back what a full window had taken.

## How we measured

As in [the last such round](cost-after-deciding.md), the variants ran side by side in one cluster, rotating over the 48 nodes of
`bench/peak.toml --without-faults --pace-us 1000`, on tmpfs, on a 32-vCPU AMD EPYC (Zen 5) VM. The pace is fixed, or the pacer would spend any
saving on more turns. The standard error of a difference was about 0.3%. The VM has no hardware counters, so what we say of caches is inference.

| change | CPU of a node, % | |
|---|--:|---|
| one vector of votes for a tally; no second look at a shard that was just used (37e78b8) | -1.0 | **kept** |
| no allocation to hash a few fields or to walk the messages; sources found by hashing (414cc58) | -2.1 | **kept** |
| a stream's state in one piece, prefetched at its first frame of a turn (296927c) | -1.0 | **kept** |
| idle acceptors are not stepped (e836009), in two rounds | -0.1; -1.4 | **kept** |
| no step for a `Window` that finds nothing to send; ranking without sorting (3c57f44) | -0.5 | **kept** |
| tallies of 12 MiB instead of 16 (d323975) | +0.4 | **kept** |
| **all of these** | **-5.3** | |
| mimalloc 2.0; jemalloc 5.3, both asked for huge pages | -0.6; -0.4 | 11 MiB more resident |
| free lists of our own for shards | -0.7 | 0.7 MiB more |
| link-time optimisation | -0.6 | |
| ... with `-fno-plt` and a static libstdc++, at `-O2`; `-O3`; `-Os` | -1.1; -1.2; +8.4 | |
| the program's code copied to a huge page | +5.1 | |

The rows that lost were flags or preloaded libraries, so they have no commit. In whole runs of `bench/peak.toml`, faults included, the mean
of the nodes went from 0.389 core to 0.374 (medians of three alternating runs), and the latency did not move beyond its noise.

## What we kept

**A tally is one sorted vector,** by index and then by tree, so the six votes for the next entry are at its front. A bare vote allocates
nothing. A row of six places for each index would be found faster, but one vote of a liar's would take a whole row.

**A vote is charged to its lane:** 216 bytes, which cover three places and malloc's header, and the vector shrinks once it is less than a third full. Parent and
child must count alike, so the protocol's version went up. A cursor now keeps two bytes for each entry. With the smaller default, the tallies
and cursors went from 37.2 MiB to 13.3. The price is that a narrow lane holds fewer tiny entries, until it has grown.

**12 MiB are enough.** Beside 39 other controllers a storm's lane is 717 KiB instead of 955. We gave `bench/storm.toml` lanes of those widths, for 2.5 s. Its p99 was 33 ms
with the narrower and 37 with the wider (medians of three; the worst were 33 and 70). That is three hops on one machine, and says nothing of slower hops.

**A shard that went into the entry is true,** if the padding came out as zeros. The hash does not cover the padding, and a relay
that took a shard with false padding for true would not heal it.

**Skipping idle acceptors changes nothing else.** With and without it, 2,000 seeds of the simulator sent the same 70,266,476 frames.

## Wrong guesses

- **That malloc's share of the profile could be saved.** It had about 5%, and no allocator gained 1%. Probably it is only where cold memory is first touched.
  For that reason we did not build the plan of writing data shards straight into the entry's buffer. It would add one warm copy to the
  0.7% of the free lists, and a liar's quarter of an entry would take the memory of a whole one.
- **That the code's pages were the cost.** A private copy on a huge page lost 5%, presumably because 48 daemons on one machine no longer shared their code in the caches.
- **That a `Window` with nothing to send needs nothing.** The next `RangeAdvert` depends on where the child waits, and a test of gaps failed until the tick was told.

## A fault that the new accounting uncovered

With votes charged, windows were reported every 8 entries instead of at ticks, and `ParityWithout` found 40 nodes holding parity where there had been 26.
A node that decides without a data tree waits for that tree's copy, to learn whether it still needs parity. If its own `Window` got there first, the parent
left the copy out, and the next one looked late. So a source with pauses of more than 8 ms between entries could keep parity without need.

Our first fix forgave any single missing copy, and a liar that withholds two shards now and then caused 7 delays where the test allows 4. Now a debt is
forgiven only if the node's window passed it before it was late, and the next entry's copy comes (5a95706).

## What is left

Shares of all nodes' samples before these changes, which did not touch them:

| kernel, by system call | % | |
|---|--:|---|
| `send` on links | 13.9 | about five a turn. On loopback this includes the receiver's TCP. One segment in eight is a bare ACK |
| `recv` on links | 5.4 | |
| `ppoll`; `epoll_pwait2` | 5.2; 1.0 | mostly the sleep and the wake-up |
| the log's write, to tmpfs; its `statx` | 2.9; 1.3 | |
| `send` to the subscriber | 1.2 | |
| reading the process's CPU clock | 0.6 | |

Entering and leaving the kernel is about 0.5%, so batching the calls would not help: only fewer turns or fewer segments would. Our own code and libc
still have 30%, and only taking a copy of a shard, and joining the shards, have more than 1% each, malloc included. Link-time optimisation would gain about 1%, which
is too little for a second way of building.
