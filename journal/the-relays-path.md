# The protocol's share of a relay's CPU

**The problem.** A plain relay, which touches no controller, took 0.28 core at the peak. Its bytes and system calls need 0.08.
A profile put a third of the time into bookkeeping, malloc and copies. So we planned a fast path: votes that point into the receive buffer,
an entry that is rebuilt in the log's buffer, windows that ride on the copies, and turns that touch only what has changed.

**The outcome.** What we kept gains a plain relay about 3%. The rest of the plan would gain about 2% more, and is not in the product.

## How we measured

`bench/relays.toml` ran on tmpfs, on a quiet 32-vCPU EPYC VM without AVX-512, before [the turns were fixed at a millisecond](cost-of-a-turn.md). A plain relay took 0.28 core there.
Each variant was a switch in one binary, and the variants rotated over the 17 healthy nodes of one cluster that are no controllers. We fitted the logarithm of a node's CPU time
as a sum of the node, the run and the variant. Figures are the median and the range of three rounds of nine runs, with new seeds.

| by itself | seven plain relays, % | all 17, % | |
|---|--:|--:|---|
| undecided shards are packed into eight blocks of 32 KiB (`ShardPool`) | -2.3 (-2.4 to -2.2) | -1.4 | **kept** |
| a stream that keeps up is reviewed only at a tick | -0.8 (-1.0 to -0.2) | -0.5 | **kept** |
| a liar's shard is not tried for 2 ms, while others may still come | +0.3 (-0.6 to +0.7) | -0.3 | |
| shards that were not needed go unchecked, unless their tree is suspect | +0.2 (-0.8 to +0.4) | -0.1 | it would also hide a liar |
| a stream's state is not prefetched | +0.2 (-0.1 to +0.5) | 0.0 | |
| glibc copies without `rep movsb` | -0.1 (-0.4 to +0.4) | -0.4 | |
| each shard is copied once **more** | +0.9 (+0.9 to +1.5) | +0.6 | an estimate: see below |
| each entry is copied once **more** | +0.4 (+0.2 to +1.1) | +0.4 | likewise |

Two changes had no switch. For those we counted the instructions of the protocol's classes with Cachegrind, in a simulated replay of the same torus with messages of 2 KB and one dead node. Their gain in time was not measured.

| | instructions, % | |
|---|--:|---|
| `Agenda` lists the streams that ask for a step, in place of three scans of all; together with the rarer review | -8 | **kept** |
| a tree's children are a mask, and the test for a next copy does not search the tally | -9 | **kept** |

## What lost

**Windows that ride on the copies.** Each `Copy` named where its sender's window began. That replaces `Window` frames, and spares a copy to a neighbour that is known to have decided.
Two clusters ran at once, with and without it. Medians of six pairs: -0.4% at the peak, +0.1% at 1,000 messages a second, and -1.7% at 100.
We think that a `Window` mostly shares its packet with a copy anyway, and that most copies are passed on before their sender has decided. That is too little for a second way to move a window.

**Votes that point into the receive buffer, and an entry built in the log's buffer,** were not built. Each would save one copy, and adding such a copy costs 0.9% and 0.4%.
The extra copies went to warm memory, so these are estimates and not bounds. But a shard that outlives its turn must be copied all the same, and the cache, the children and the subscribers need the entry after the log's buffer is reused.

The commits are "Let each copy tell where its sender's window begins" and "Try switches in the relay's path". The second has the measuring script.

## Wrong guesses

- **That the bookkeeping was the protocol's.** Two thirds of our own code's time lies in the links, the log, the clients and the services.
- **That cold pages of code were the cost.** The sampled functions, 342 KB, lay on 238 pages. Linking them side by side changed nothing that we could tell from noise, which on that crowded machine was 2 to 3%.
- **That the order in which streams are stepped is free.** In the order of their asking, a simulated slow block used 72% of its links, where its test demands 75%. `Agenda` keeps to the order of the sources.

## What is left

| a plain relay at the peak, with the windows riding | % of samples |
|---|--:|
| the kernel | 43 |
| libcrypto: SHA-256, and on this processor AES-GCM too | 23 |
| our code outside the protocol | 13 |
| libc, of which copies are 4 and malloc 2 | 8 |
| the protocol: tallies, relays, streams and the scheduler | 6 |
| libsodium; ISA-L | 2.5; 2.3 |

No function of ours has more than 0.5%. If the protocol cost nothing, a relay would still take 0.26 core. Only fewer turns, packets or bytes can take it near 0.1.
