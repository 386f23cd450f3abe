# One signature for a stretch of entries, off the main thread

**The problem.** An entry holds at most 68 KiB, and each cost an RSA-2048 signature on the controller's only thread. In
`bench/storm.toml` that thread was full (0.999 core), and the storm backed up by nine seconds. At peak the busiest
controller's thread was 0.67 busy, and its relaying waited for each signature.

All figures are from a 32-vCPU AMD VM with logs on tmpfs, and are single runs unless a range is given.

## The format

An entry must stay checkable alone: a restarted controller checks a lone tip, a node checks the first entry after a gap, and a
lane may hold only one entry. We built [the last](../docs/reference/wire-format.md#stretches) of these, and ruled out the others on paper.

| option | |
|---|---|
| Larger entries | Every lane must hold the largest shard, so the least memory for 40 sources grows with it. |
| Sign only the last entry, and trust the hash chain | The others cannot be delivered until it comes, nor ever if the controller dies first. |
| Keep the signature out of the digest | A liar could swap it, and nodes would log different bytes for one entry. |
| A Merkle path in each entry | It saves about 400 bytes in 64 KiB at best, and does not tie an entry to the digest before it. |
| The whole list of header hashes in each entry | At most 544 bytes more. Only entries that overflowed make a stretch, so most of those are large. |

The digest of an entry covers the signature, and the next entry's `previous` is that digest. So `previous` cannot be signed. It is
derived from what is signed instead, which leaves nothing for a liar to choose. A lone entry grew by 4 bytes, and its digest takes three short
hashes where it took one.

In 2,000 simulated runs, 1,573 sealed stretches, 5,401 in all, and 226 controllers died with a job under way. Of those stretches and the
compromised controllers' own, 666 were decided only in part. At first only 66 runs in 1,000 had any stretch, so the simulator's
clients now also send a few large messages in a row.

## The thread

| the busiest controller, in cores | main thread | signing thread | whole process |
|---|--:|--:|--:|
| storm, before; about 900 messages a second got through | 1.00 | | 1.07 |
| storm, with this change alone; about 1,300 | 0.79 | 0.28 | 1.15 |
| peak, before | 0.67 | | 0.72 |
| peak, after, with the new TLS records and parity on demand as well | 0.45 | 0.21 | 0.73 |

The throughput is estimated from how long the backlog took to drain. At peak a signature is usually done before an entry fills, so the
work moves to the other thread but does not shrink.

A lone message pays two wake-ups more. Commit 28947dd can sign on the main thread instead, given `X_INLINE=1`. This is the median time to the last
of 27 nodes at 100 messages a second, in two runs each. The difference is within the noise, so there is one path for both algorithms.

| ms | thread | main thread |
|---|--:|--:|
| RSA | 5.6, 4.2 | 5.4, 4.4 |
| Ed25519 | 4.5, 4.2 | 4.3, 4.2 |

The entry that closes a recovery is still signed on the main thread, once in each start, because the first frame of a new leader names it.

## From the socket to the entry

A large message was read in chunks of 32 KiB, copied into a vector that was reallocated for each chunk, appended to the batch, and copied
into the entry. Now it is read straight into one buffer, and the main thread copies it once, into the batch. The copy into the entry is made
on the signing thread. It stays, because it gives each entry an allocation of its exact size, on which the memory bounds rely.

LZ4 also stays on the main thread, at [135 microseconds](compression.md) for 64 KB. The state's stamp is a hash over the compressed messages, and
admission depends on the same table, so moving the one would have two threads share the other.

## What we got wrong

We expected the storm to fit once the thread was free. It did not: on a ring of three nodes it stopped near 1,350 messages a second with the
main thread 0.42 busy. The controller's window of 2 MiB holds 31 such entries, and they took about 13 ms to settle even without pacing. With a
window of 8 MiB, larger lanes and larger link queues, the ring carried 3,000 a second in some runs, with 0.55 to 0.7 core for hashing and signing.
