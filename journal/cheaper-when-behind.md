# Cheaper when behind

**The problem.** On 4,096 nodes, a machine with under three cores left for its 32 nodes fell 8 to 11 s behind. Its nodes took 0.078 core, as all others did, and read 68 MB/s back from their disk.
Among 216 daemons, two blocks with 25% of their CPU time took 23% of the load. So a node got no cheaper as it lagged.

**The decision.** A node knows when it is behind as a whole, and then does what costs least. [flow-control.md](../docs/design/flow-control.md#a-node-that-is-behind-node_lag) has the rules.

## The roofline

One node of 4x4x4 caught up on 10 MB/s of random bytes, on a VM without AVX-512. These are shares of its CPU time, in one profile.

| what every byte needs | % | the rest | % |
|---|--:|---|--:|
| SHA-256 | 18 | deciding and indexing, with 4 for seals | 9 |
| the write to tmpfs, and removing old segments | 14 | the benchmark's own calls of `status` | 6 |
| decrypting | 9 | two more copies, and allocating | 8 |
| receiving | 7 | the sentinels' statements | 4 |
| the CRC, with the copy to the write buffer | 4 | all else: votes, windows, sends and turns | 21 |

Catching up took 0.76 and 0.72 of keeping up there, for one node and for eight. So the bytes alone are about 0.38 of keeping up, and **a third is out of reach** while a node hashes with SHA-256 and does anything besides.
That host was noisy. One later run of bc9ebe6c on a quiet one gave 0.60 and 0.62, from which the same shares make 0.32 with nothing else left.
Nothing is decompressed unless a subscriber asks. That benchmark does not show the fault either, since its node has all the cores that it wants.

## What a starved node did

We traced and profiled nodes with 25% of their CPU time. They took two or three turns a second, so turns were not their cost.

- **Their links' windows shrank to 32 KiB.** A gap of over 200 ms between steps counted as idleness, so the rest of a round trip counted as a queue. A turn then brought one or two entries.
- **The quorum took 38% of their time, and the entries about 20%.** They read each statement late, challenged its sentinel for that, and passed on the challenges of others, with a timeout that asked all six neighbours.
- **They changed suppliers,** each time losing what was under way, since they blamed the supplier for their own delay.
- **With 40 sources the stride of the votes was always 1,** since it allowed for the largest entries in a budget of 137 KiB. And 64 entries of a usual source are 6 s. We found this by reading.
- **One neighbour that lagged past the cache had its supplier read the whole log,** although it takes only some sources from that supplier. This too is by reading.

## What each change gains

These are single runs of 72 daemons on a crowded host, of which 12 got 25% of their CPU time. The first row was starved by signals, and the others by a busy loop. The 16% and the 33% were taken under the profiler.

| | share of the load taken | CPU ms for a MB |
|---|--:|--:|
| before | 13 to 14% | 31 to 32 |
| the gaps of a node that is behind are excused; turns of up to 80 ms; a stride that follows the usual entry; the cache | 16 to 24% | 16 to 22 |
| it rests from statements, and relays no challenges | 33% | 13.8 |
| its trials of a supplier allow for its own gaps, and it never challenges for late news; other work on the spares came in here too | 44% | 8.7 |

The four changes of the second row were not measured one by one. Each has a test that counts its effect, in `starved_test`, `entry_cache_test` and `starved_pacer_test`.

On a quiet machine, old and new took turns three times with two blocks of 12 among 216 daemons, at 25% of their CPU time. A MB took 15 to 16 ms while it was calm.

| | share of the load taken | CPU ms for a MB | statements checked a second | publishers held back, s |
|---|--:|--:|--:|--:|
| ba5d8b06 | 20, 20, 26% | 20.2, 19.6, 15.5 | 22 to 23 | 10.5 to 11.2 |
| 1a632713 | 51, 52, 53% | 7.7, 7.2, 7.0 | 8 | 10.5 |

**That case still fails.** The busiest stream lags most, and a block takes little in its first seconds, while its windows double once in each round trip of over a second. By our estimate it would have to take 70% of that stream.

In the same runs, 12 of 128 nodes got 62% of their CPU time, under the peak of real orders from 40 controllers. Both builds kept up within 0.3 s, at 0.036 to 0.041 core in place of 0.058 to 0.067.
So a node that waits for its core already saves a third by gathering, and these rules begin only past that. Hashing, decrypting, receiving, committing and feeding the lab's subscriber were then about 40% of its time.

With 50% of their CPU time, three runs of each build gave no comparison. In all six, acknowledgements came 6 to 25 s late, and in several the cluster was disturbed before the block was starved. We did not find out why.
One run of each build failed the lab's checks, and we did not keep the reason. Both had delays of over 22 s, and the drain was 20 s.

The other three cases of starved blocks hurt nobody, in one run each. The healthy nodes' p99 was 0.99, 1.04 and 1.03 times calm for one block, a controller inside it, and a block beside the busiest controller.

## What failed

- **Letting the other streams wait for the one that is furthest behind,** as on full links. The block then took 32% in place of 44%, in one pair. We infer that its nodes waited for different streams, and so for each other. [The patch](patches/balance-while-behind.patch) has it.
- **Hashing 16 entries at once.** Intel's library took 0.33 ms for a MB in place of 0.61, with AVX-512 and 16 entries, and was slower with fewer than eight. It makes 3 MiB more resident, and would save 8% where a machine has AVX-512. Not built.
- **Taking a lagging block's entries from outside.** By arithmetic that is 205 MB/s into a machine that lacks cores, to save 68 MB/s of reads. Not built.
- **Keeping a block in step,** so that no node leaves its supplier's cache. By reading, a slow or lying neighbour could then keep a node behind for good. Not built.

## The start

We let the nodes of a simulated 6x4x4 enter the bulk path at random within 0 to 400 ms, under load. The worst lag rose from 16 to at most 30 ms, so entering by long turns causes no stall.
By reading, the slow first second at full size is the pacer's. It takes four periods of 50 ms to find a shortage, and until then nearly every order is an entry of its own.
