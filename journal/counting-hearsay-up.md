# Counting hearsay up

**The problem.** Nodes that are cut off together patch each other's trees, and stop being `ready` only once the
hearsay has counted up to its limit. Bad news waited for a tick of 200 ms at every hop, so each step of the count
took as many ticks as a path has hops. We had reckoned one tick for each step. A review killed two parallel planes
in the simulator, and timed how long any node between them still said `ready`:

| | 6x6x6 | 8x8x8 | 12x12x12 | 16x16x16 |
|---|---|---|---|---|
| before the spares, limit 8 | 0.6 s | 1.4 s | 2.0 s | |
| with the spares, limit 16 | 3.7 s | 10.1 s | 22.3 s | |
| now, limit 32 | 0.3 s | 1.3 s | 2.1 s | 2.1 s |

**Options.** If every change went out at once, a liar could make a whole tree chatter without end. Hurrying only the
spares' claims left 7.5 s on 12x12x12, because the source's own trees count up too.

**The choice.** In the source's own tree a change goes out at once, but only in one direction between two ticks. That
keeps the old bound on chatter, of one frame for each step of hearsay. Changes in the spares go out at once eight
times in a tick. This also damps the count, so a very short break is mended before it runs out.

**What it uncovered.** `stalls_scattered` then failed: with 96 of 512 nodes dead, one node needs 17 patches. It had
passed only because the count took longer than the test waited, and the old code failed it too when we waited 60 s.
So the limit is now 32.
