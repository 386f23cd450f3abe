# Batching at each hop, or at the source

**The problem.** A write to a link and its read cost about 27 µs whatever they carry, and a node that
answers each frame at once spends half a core on links alone ([links.md](links.md)).

**The guess that we began with** was to batch at the source, which delays a message once and not at each of 25 hops.
But 39 of the 40 controllers send a message only every 17 ms or so. A source would have to wait
longer than the whole latency target to halve its frames. Only a relay sees all 3,000 messages a
second, so only a relay has something to batch.

So we do both, and the hops do most of the work. A busy node sleeps between turns while frames
gather in its sockets (6f58081), and a controller seals what one turn brings into one entry
(c8bcada), which costs no further delay and saves the busiest controller signatures.

We built the two halves alone as well. `calm.toml` for 3 s with logs on tmpfs, three alternating runs
on a quiet 32-vCPU Xeon VM, medians (worst):

| batching | p50 ms | p99 ms | cores a node | the busiest controller |
|---|---|---|---|---|
| both (1071273) | 14.0 | 18.5 (18.8) | 0.32 | 0.48 |
| only at each hop (33dc49a) | 14.4 | 22.1 (22.9) | 0.33 | 0.64 |
| only at the source: at most an entry in 10 ms, `--pace-us 0` (483b804) | 6.4 | 13.3 (14.8) | 0.55 | 0.72 |

So the source alone is quicker, for 70% more CPU. We did not take it: that is over twice the quarter
of a core that a node may have, and 48 such nodes leave a 32-core machine no slack. Where cores are to
spare, `pace_us = 0` is worth trying. An earlier try at this table, on a machine busy with other
work, gave p99s of 0.1 to 1.5 s in no order, and a fixed 4 ms did best there (70 to 87 ms).

**How long to rest?** At first a fixed 2 ms. At peak, with logs on tmpfs, 1 ms took p50 from 14.5 to
11.7 ms and the CPU from 0.47 to 0.52 core (AMD EPYC VM, one run each). But at lower loads a fixed
rest bought CPU that nobody needed. Now a node rests just long enough to keep to a quarter of a core,
and at most 2 ms (6b31479). `bench/small.toml`, one run each on a Xeon VM with other light work:

| msg/s | fixed 2 ms: p50 / p99 ms, cores | adapting |
|---|---|---|
| 300 | 9.7 / 17.9, 0.09 | 4.1 / 12.4, 0.12 |
| 1,000 | 11.3 / 16.5, 0.18 | 5.8 / 12.6, 0.26 |
| 3,000 | 12.9 / 27.0, 0.28 | 16.5 / 33.7, 0.30 |

At 3,000 both rest 2 ms, so that row shows the noise. The price of adapting is that a node at a third
of the peak uses nearly as much CPU as at the peak. `pace_us` fixes the rest for those who would
rather have the CPU, or the latency.

**A wrong turn.** The first pacer let every finished commit start a full turn. On a fast disk that
kept itself going: each turn decided something, which began a commit, which ended in a turn. Now a
commit starts a turn only when one is nearly due (8a2f7c0).

**What limits it.** Each hop waits half a rest. Over 25 hops, 2 ms is 25 ms, the whole of the target
for 4,096 nodes, so there the two aims, a quarter of a core and 25 ms, conflict on machines whose
system calls cost what these VMs' do. We later [staggered the turns along each axis](when-links-are-written.md), and changed the longest rest.
