# Compression

At peak every node logs 2.7 TB a day, and real orders are text. So a controller now compresses each
message once, and the entry stays that way on the links, in the log and in the state's files.
[The format](../docs/reference/wire-format.md#compression) has the rules.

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
