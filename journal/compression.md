# Compression

At peak every node logs 2.7 TB a day, and real orders are text. So a controller now compresses each
message once, and the entry stays that way on the links, in the log and in the state's files.
[The format](../docs/reference/wire-format.md#compression) has the rules.

Level 2 has only LZ4, and the next five sections say why it was chosen. [Level 3 has Zstandard](#zstandard-after-all), and [denser entries](dense-entries.md).

## zstd or LZ4

Commit b0e3a2d has both. It builds with zstd at level 1 given `cmake -DTORUSCAST_ZSTD=ON` and
`libzstd-dev`. The table is one run of `compression_bench` with each: zstd 1.5.4, and LZ4 1.9.4 with our
decoder. Times are microseconds for a message, and the least CPU time of nine passes **on a busy, shared
machine**. Compressing includes the controller's check that the block decodes.

| data, mean 10 KB | ratio, LZ4 | zstd | compress, LZ4 | zstd | decompress, LZ4 | zstd |
|---|--:|--:|--:|--:|--:|--:|
| `ip route` | 3.78 | 6.04 | 30 | 40 | 11 | 11 |
| OpenSM tables | 3.24 | 6.00 | 26 | 38 | 10 | 10 |
| nftables | 2.74 | 4.03 | 35 | 45 | 13 | 11 |
| iptables-save | 2.97 | 4.34 | 32 | 42 | 11 | 11 |
| Slurm job | 3.78 | 5.34 | 19 | 30 | 7 | 7 |
| the lab's mix | 3.34 | 5.07 | 28 | 40 | 9 | 9 |
| the same at 64 KB | 3.90 | 6.29 | 135 | 211 | 49 | 44 |

The orders are made up (`lab/load/orders.cc`). The formats are real, but the addresses and names are
drawn at random, so a site's own ratios will differ.

**On these figures zstd is better:** its output is a third smaller, for half as much CPU again at the
controller alone. We kept LZ4 because of the next section.

## A hostile block must give the same bytes everywhere

A compromised controller signs what it likes, and nodes are upgraded one at a time. zstd detects invalid
frames only as a best effort, and its `doc/decompressor_permissive.md` lists three kinds that versions up
to 1.5.5 or 1.5.6 decode and later ones reject. Debian's 1.5.4 decodes both example frames in that
document. We did not run a later version. LZ4's library is lenient too: of 100,000 blocks with one byte
overwritten, `LZ4_decompress_safe` took 23 that our decoder rejects.

| option | why not |
|---|---|
| Sign a length and a hash of the plain bytes | This was the first plan. The attacker signs the hash of what the lenient version makes. Old nodes then have the message, and new ones have a mismatch. If they reject the entry or stop their subscribers, one fault has split the nodes. If they hand out anything else, one seq has two contents. |
| Have the controller's neighbours decode before they accept | It shows only that their versions take the block. It also puts a decompression into every entry's path. |
| Compress again, and compare | Compressors differ between versions even more. |
| Copy one version of zstd into the repository | Every security update could then change the protocol. |
| Check the frame strictly before the library sees it | For zstd that is a whole decoder, with Huffman and FSE tables. For LZ4 it is most of one. |

LZ4's block format is small enough to own. Our decoder is 70 lines, and defines a result for every input:
a malformed block gives zeros of the signed length. That needs no hash, no error that could reach the
protocol, and no decoding on a node without subscribers. The library still compresses, and the controller
compares the decoded block with the data before it signs, so no version of the library can alter a message.
The tests and a fuzzer compare the decoder with a second one that works a byte at a time.

## Nothing expands past the old bounds

An entry must fit into 68 KiB with its messages at their full sizes, and rates count that size too. So an
entry costs a subscriber's queue no more than before, and a controller gets no more of its rate. The price
is that compression packs no more messages into an entry. A bound on the ratio would not have done: honest
zeros shrink 245 times, and the queues would have had to grow by whatever ratio was allowed.

The state's digests and files are of the stored message. That determines the data, and so keeping
state takes no decompression either.

## Random bytes

The controller counts the different values among 256 bytes from 16 places. Random bytes have about 162,
and text has at most 97. From 128 up it does not try. That took 0.3 to 0.6 microseconds for a message
of any size. Other nodes pay four bytes for each message. Data that repeats a random block is missed.

## On a cluster

One run of each, on 3x3x3 at 200 messages a second with a mean of 10 KB, for sizes only:

| payloads | `wire_ratio` | `log_ratio` |
|---|--:|--:|
| random | 1.77 | 1.31 |
| real orders | 0.63 | 0.60 |

The log gains less than the links, because at this rate most commits hold one entry and are padded to
4 KiB. `bench/real-orders.toml` measures the same at peak. These are medians of three runs of dae70ab from second 2, on tmpfs on a
32-vCPU AMD VM, with the worst in brackets. The lab makes the orders up, in their real formats.

| payloads | p99 ms | cores a node | `wire_ratio` | `log_ratio` |
|---|--:|--:|--:|--:|
| random | 34.2 (37.2) | 0.498 (0.510) | 1.59 | 1.07 |
| real orders | 27.0 (27.0) | 0.403 (0.408) | 0.56 | 0.37 |

A hostile block of 64 KB can take about 300 microseconds to decode (a rough figure), and each subscriber pays that.

## Zstandard after all

On 128 machines a third of each machine went to its network and kernel, and every byte also wears 4,096 disks. So we tried both stronger compressors.
The objection above still stands, and we met it as we had for LZ4: **the decoder is ours.** We had overrated that work. A message is one block with no dictionary and no earlier tables, and
decoding that takes about 540 lines. They also keep libzstd out of the client library.

### The compressors

These are 1,500 of the lab's orders with a mean of 11 KB, and the least CPU time of five passes on a very busy machine, where times vary by a third. Compressing here leaves out the controller's check.

| | ratio | compress, µs | our decoder, µs | libzstd's | context, KiB |
|---|--:|--:|--:|--:|--:|
| LZ4 | 3.28 | 14 | 3.9 | | |
| LZ4 HC, level 4 | 4.05 | 75 | 3.5 | | |
| LZ4 HC, level 9 | 4.09 | 147 | 4.1 | | |
| zstd 1, matches from 6 bytes, small tables | 5.13 | 32 | 16.1 | 10.4 | 292 |
| zstd 3 | 5.22 | 40 | 15.2 | 13.7 | 644 |
| zstd 5 | 5.39 | 67 | 11.6 | 9.1 | 1,028 |
| zstd 5, matches from 6 bytes, small tables | 5.48 | 65 | 9.5 | 8.4 | 308 |
| zstd 9 | 5.75 | 192 | 10.1 | 9.3 | 1,028 |
| zstd 15 | 6.00 | 1,575 | 9.1 | 8.7 | 1,744 |

The two rows with small tables are what a controller uses. `compression_bench` gives them 5.09 and 5.35 on the lab's mix, where LZ4 has 3.33.
We did not try a dictionary: one that is trained on the lab's generator would say nothing of a site's orders.

### On a cluster

This is the peak on 3x3x3 with eight controllers and `pace_us = 10000`, with dense entries and seals every 100 ms. The variants took turns, three runs of 6 s each, on cores that builds were also using.
So the bytes are exact, and CPU figures that differ by less than a fifth mean little. They are medians, with the range for the relay.

| | `wire_ratio` | `log_ratio` | a relay, cores | the busiest controller | a C++ subscriber that reads all, µs a message |
|---|--:|--:|--:|--:|--:|
| LZ4 | 0.308 | 0.318 | 0.056 (0.053 to 0.058) | 0.155 | 7.0 |
| LZ4 HC 4 | 0.257 | 0.265 | 0.052 (0.052 to 0.056) | 0.226 | 6.3 |
| **Zstandard** | **0.200** | **0.206** | 0.057 (0.046 to 0.061) | 0.195 | 15.7 |

A second subscriber, which asked for a topic that had no orders, took 0.001 core with each of the three. That is nearer the usual case, since a node decodes only the orders that name it.
One that reads the whole peak pays 0.03 core more with Zstandard. On loopback the relay's CPU does not tell the three apart. We kept Zstandard because it alone brings the log under 0.25,
and it costs a controller less than HC does. [The patch](patches/lz4-hc.patch) has HC, and the switches of these trials.

The daemon decodes for Python clients and for C++ clients of 0.3.0, on its loop. Such a subscriber that reads everything now costs it about 10 µs more for each message.

### A storm

Zstandard would halve the rate at which a controller can take text. So `CompressionBudget` gives the thorough setting 2 MB a second and the quick one 14, and the rest takes LZ4.
By the times above, that adds at most about 0.05 core to a controller at any rate. We did not time a storm of text. Random bytes are still not tried, which takes 0.2 to 0.4 µs with any compressor.
A controller that was starved of cores took its orders in bursts, and up to a tenth of the bytes then got LZ4.

The context takes 0.3 MiB, which a controller's bound did not have. Sealing now frees each draft as soon as its entry exists, and that gave back 1 MiB.

### What is left

For each byte of orders, a relay's log held this in one run with 40 controllers on 4x4x5 and 10 ms turns:

| | |
|---|--:|
| compressed blocks | 0.191 |
| topics, keys, ids and lengths | 0.005 |
| the entries' headers and seals | 0.004 |
| the log's records, and the padding of commits | 0.007 |

So a tighter encoding of the fields could gain 2% at most. The blocks are mostly the generator's random addresses and hashes, and zstd 15 takes only a tenth more off them.
The next large step is a delta against the key's last value, which needs a real site's trace.

### Checking the decoder

Unit tests have it decode what libzstd makes at 17 levels, and spoil 20,000 blocks. Whatever it takes, libzstd must decode to the same bytes. The fuzzer asks the same.
A separate run of 500,000 inputs under ASan and UBSan, from 200 seeds, found nothing.
