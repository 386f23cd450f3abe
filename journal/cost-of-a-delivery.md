# What a subscriber costs its node

**The problem.** [On starved machines](starved-machines.md) a node took 0.16 core at the peak, and LZ4's decoder led its profile. The daemon decoded each message once for every subscriber, on the loop that also relays.
With 63 nodes on 12 cores, decoding had 12% of a relay's samples, copies 8%, the kernel's handing out of new pages 6%, and `malloc` and `free` 7%.

**The outcome.** The C++ `Subscriber` now takes the data as it is stored, and decodes it itself. With fixed turns the daemon takes 18% less CPU. **Part of that only moves:** daemon and subscriber together take 11% less.

Commit 901b400 has each change behind a switch, and the scripts `bench/ab` and `bench/trial`. All runs had real orders, a subscriber on each node that compares every byte, a liar and a paused node.
They were on tmpfs, on 12 cores of a **crowded** AMD EPYC VM. No delivery was wrong or missing.

## Each change by itself

The variants rotated over the 17 healthy nodes of 3x3x3 that are no controllers, in five runs at 1,500 a second with turns of 10 ms. We did not measure the noise of that.

| | the daemon's CPU, % | |
|---|--:|---|
| the subscriber decodes, so its socket carries a third of the bytes | -15.5 | **kept** |
| the buffer for decoding is kept, and a subscriber's queue is reserved in one piece | -3.0 | **kept,** for those that still take plain data |
| a short LZ4 sequence takes three copies of a fixed size | -1.5 | **kept:** 5.4 µs for 10 KB in place of 6.1, and 28 for 64 KB in place of 36 |
| a roll call is stepped only on news, or while it waits for a link | +0.7 | no. It was tried only with eight controllers |

The decoder is [our own](compression.md#a-hostile-block-must-give-the-same-bytes-everywhere), so the client library gains no dependency. A program now carries its own copy, so what that gives for any block must never change.
The Python client and `apply` still take plain data. For `apply` it is one line (ebe1a31), whose gain was not measured.

## Together, at the peak

Medians of three alternating runs, with the worst in brackets. CPU is in thousandths of a core. The lab's is for each node, and includes its publishers and its checks.

| | the daemon | the lab | both | p99, ms |
|---|--:|--:|--:|--:|
| 27 nodes, turns of 10 ms: before | 129 (143) | 27 (27) | 156 | 218 (260) |
| ... after | 106 (107) | 33 (34) | 139 | 114 (140) |
| 63 nodes, the pacer's own turns, a plain relay: before | 147 (147) | 21 (21) | 167 | 199 (265) |
| ... after, in a later commit with other changes too | 134 (134) | 29 (30) | 163 | 183 (189) |

With the pacer's own turns the sum hardly fell. We think that the pacer spends the saving on more turns: a relay was given a core about 290 times a second in place of 260.

## What is left

Each is one profile of the plain relays among 27 nodes, in % of their samples.

| | the peak, with turns of 10 ms | 100 a second, of random bytes, without subscribers' data |
|---|--:|--:|
| the kernel | 33 | 58 |
| our own code | 28 | 26 |
| SHA-256, AES-GCM, signatures and MACs | 21 | 8 |
| libc | 14 | 6 |

At the peak copies lead with 7%, and no other named function has more than 3%. At 100 a second a relay is given a core 5.3 times for each message.
The two functions in which a switch and a wake-up end have 22% there. Even if our own code were free, it would miss half of 0cfc4eb's CPU. That needs fewer wake-ups, and [short rests only added some](cost-of-a-turn.md#each-idea-alone).
