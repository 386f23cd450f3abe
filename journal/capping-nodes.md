# Capping what a node receives

This decision still stands.

**The problem.** Every benchmark on one machine ran on loopback, where no link ever fills, so none of them
showed how the cluster collapses past its capacity. The lab needed a bottleneck that a node's six links share,
and figures that mean something while publishers wait.

## A proxy, or the kernel

The lab already had a TCP proxy for each faulty cable, and a shared rate would have been a few more lines in it.
We did not build that, so we have no figures for it. A proxy ends the daemon's TCP connection and acknowledges
its bytes, so the backlog would wait in the proxy's buffers, whose size we would have to choose. But where
the backlog waits, and what the sender can see of it, is just what flow control is about. Capping 48 nodes
would also take 144 proxy threads, and copy every byte twice more.

So the kernel's traffic control plays the cap. Its price is that it needs a network namespace, which
Debian gives to ordinary users and Docker's default profile does not, and that it works on one machine only.

The first experiments set up `tc` from outside, with a filter for the ports of each connection, once all links
were up. A link that reconnected lost its cap. The lab instead dials each cable at an address of its own, and
filters by that. The two agree. These runs are of a9480c5 on 4x4x3, with 100 Mbit/s for each node and 6 s of load:

| offered | filters | goodput, % of the cap | p99, ms | `wire_ratio` |
|---|---|--:|--:|--:|
| 127% | by port, two runs | 56, 58 | 9,650, 8,085 | 1.45, 1.48 |
| 127% | the lab's, two runs | 58, 61 | 9,149, 8,436 | 1.44, 1.43 |
| 59% | by port, one run | 59 | 87 | 1.11 |
| 59% | the lab's, one run | 59 | 68 | 1.10 |

## Running an older build

We first gave `run` an option to start another build's daemon and rogue. It failed at once: the lab creates and
checks the nodes' logs, and their format had changed since a9480c5. The old rogue also cannot be late with its
shards. The option is gone. `bench/overload/build-baseline` applies the lab's changes to the old commit instead, and leaves its `src/` alone.

## What a9480c5 does

    bench/overload/run all sweep --repeats 1 --build old=/tmp/baseline/build

Each row is one run, **on a busy machine**: 32 vCPUs of an AMD EPYC with a load average of 70 to 105, and BBR.
The same holds for the table above. Times near 100 ms are therefore rough. No log was wrong.

| row | goodput, % of the cap | p99, ms | p99 from the acknowledgement | `wire_ratio` | |
|---|--:|--:|--:|--:|---|
| 127% | 57 | 10,281 | 4,512 | 1.48 | 29% unsent |
| 400% | 56 | 11,657 | 4,470 | 1.55 | 78% unsent |
| 72% | 59 | 4,322 | 4,293 | 1.14 | |
| the others in a storm | | 1,828 | | 1.16 | 31 times the calm run's 60 ms |
| the quiet controller | | 2,415 | 2,069 | 1.59 | |
| the others beside a slow block | | 105 | 66 | 1.65 | 1.2 times the calm run's 88 ms |
| the slowest node of that block | 11 | | | | of its own cap |
| beside a dead node | 55 | 10,043 | 4,775 | 1.54 | |
| beside liars that are 3, 30 and 150 ms late | 56, 57, 56 | | | 1.49 to 1.53 | |
| 127%, `--scale 4` | 73 | 6,519 | 1,670 | 1.20 | |
| 127%, `--each-link` | 80 | 7,389 | 4,500 | 1.33 | |
| 127%, `--cpus 0-3` | 102 | 4,000 | 1,795 | 1.24 | of 12.5 MB/s, with no cap |
| a dead node, `--shape 3x3x3 --scale 0.1` | 16 | 55,212 | 29,954 | 5.22 | |
| quiet, `--shape 6x3x3 --scale 0.1` | 17 | 39,035 | 27,329 | 4.93 | failed: 71 deliveries were missing when the drain ended |

In the sweep, goodput followed the load up to 80% of the cap, at a p99 of 104 ms, and then fell to 39% with 200%
offered. On the way down it stayed between 52 and 61%, and p99 was still 5.9 s when only 30% was offered.

**Two figures do not show a failure.** The slow block hardly delays the other nodes; it harms only itself. And the liars cost nothing
beside a dead node. Our guess is that overload has already made the nodes take every shard, so that late ones do not matter. That row can
tell only about a build that does not collapse. At a9480c5 such a liar does its harm where windows set the limit and links do not, as in a storm on a long torus.
