# Large values

**The problem.** A table with one route for each of 4,096 nodes has 110 KB, and a message could have 64 KiB. The aim was 1 GiB, with 64 MiB reaching
27 nodes at four fifths of what one controller sustains, while small orders stay within twice their calm p99. [The manual](../docs/guide/large-values.md) has the result.

## In the stream, or beside it

Only the second was built, so this table is reasoned and not measured.

| | chunks as entries of the stream | a reference in the stream, and the bytes beside it |
|---|---|---|
| writes of each byte | two: the log, and the value's file | one |
| bytes received | up to 1.5 times the value, with parity | the value |
| an order of the same controller | queues behind up to 4 MiB of chunks, in every stage | shares only the links |
| a value larger than retention | trims everybody's history, and a slow node loses its start | does not touch the log |
| a reimaged node | needs a second way to fetch | fetches as every node does |
| seq | back-pressure, the settle window and readers all count by seq, and chunks have none | unchanged |
| durability, settling and rates | come free | need receipts and a bucket of their own |

A hash that the trees have voted on makes voting on the bytes needless. The last row is the price.

**The message goes last.** If it went first, an acknowledged or settled message could name bytes that only its controller has, and every
subscriber would hold that controller's later orders behind the transfer. Having sentinels withhold their statements until they hold the bytes would
have saved the receipts, but six full disks would then stop the controller's whole stream from settling.

## Checking a chunk

`log dump` promises the plain SHA-256, and a relay must check a chunk before it passes that on. A list of chunk hashes beside the plain hash takes two
passes, or lets a compromised controller sign a pair that disagree. A list of SHA-256's own intermediate states gives both in one pass.

The first idea needed no list: fetch from the end, with each chunk bringing the state before it. But a node could then check a chunk only after all later ones, which come down the other
five trees. Each chunk would wait for a whole tree's depth.

## Handing it over

The daemon passes the verified file's descriptor. Streaming it through the socket would have cost the loop a copy for each reader, and each
reader a temporary file, since it must not begin to print what might end half-way.

## Figures

These are from `bench/large-values` and `bench/sbcast`, on tmpfs and on 16 cores that other work kept overloaded. So trust only the ratios, and those roughly. **There is no run on a quiet machine.**

| 64 MiB to 27 nodes | first run | second run |
|---|--:|--:|
| the controller's messages of 64 KiB | 74 MB/s (65 to 82) | 90 MB/s (60 to 120) |
| `publish --wait all` | 1,127 ms (1,050 to 1,170), 60 MB/s | 1,146 ms (1,051 to 1,216), 59 MB/s |
| as a share of the first row; the aim is 0.8 | 0.81 | **0.66** |
| p99 of its orders: calm, and beside the value | 28 and 54 ms | 28 and 41 ms |
| their median | 7 and 19 ms | 8 and 19 ms |
| the largest daemon | 27 MiB | 27 MiB |
| Slurm 22.05's sbcast | **772 ms** (733 to 869) | **760 ms** (686 to 891) |

sbcast ran without munge, and over plain TCP. A value of 110 KB took 89 ms, and 29 ms with sbcast.
On nine nodes the share was 0.49. In a calmer spell they took 122 MB/s, and the orders' p99 went from 4.2 to 9.5 ms, which is more than twice.
1 GiB reached them as state in 13.3 s. `get` then took 1.2 s, Python 1.1, `subscribe --jsonl` 1.6 and `apply` 1.4.
With no large values, their code had 0.3% of the daemons' samples, on 48 nodes at 1,500 messages a second.

A node spends about 0.5 s of CPU on 64 MiB: 0.3 in its loop, 0.15 on chunks' hashes and files, and 0.06 to reserve room on tmpfs. So 27 nodes on 16 cores need at least 0.85 s.
The upload and the two reservations take 0.2 to 0.3 s before the first chunk moves, because the reference is not known until the last byte has been hashed.

## Beside the log on a real disk

Nine nodes shared one disk here. Each row has two runs.

| chunks on their way to the disk | MB/s | p99 of orders beside the value, ms |
|---|--:|--:|
| none until the final sync | 91, 106 | 178, 232 |
| any number, each started at once | 89, 115 | 61, 78; and 77, 200 in a busier spell |
| four | 75, 75 | 145, 164 |
| **one** | 60, 67 | 27, 69 |

The calm p99 varied from 10 to 55 ms, and messages of 64 KiB made 139 to 178 MB/s. Orders come first, so it is one. That misses the aim for throughput on such a disk, and meets the one for latency only at times.

`SCHED_BATCH` or `SCHED_IDLE` for the threads gained nothing on nine nodes: a p99 of 14.9 and 9.5 ms, against 9.5. A window of two chunks in place of six gave 53 MB/s in place of 121,
and a burst of 10 ms in place of 200 gave 94, neither with a better p99.

## What went wrong

- **The controller sent six copies.** A chunk was overdue 50 ms after any neighbour had it, and the controller has everything from the start. On a loaded machine each of its neighbours took 56 of 64 MiB over
  that one link, at 36 MB/s. The simulation, with hops of 1 ms, was too quick to show it. A stripe whose parent delivers is now overdue only as far as it lags behind the others, and a link's own stripe goes first. The same link then carried 13 MiB.
- **Chunks used up the links' credit,** so that orders behind them waited for a round trip. They no longer count against it. That was found by reading, and the machine was too noisy to show its own gain.
- **A value's bytes were taken for requests.** They followed their request unframed. If the request was refused unread, as with a key of 100 KB, a value that held publish frames published them. The value is now a frame of its own.
- **A start reads only the end of the log.** So it could not tell the blob of a failed publish from that of an old order, nor a blob that it had trimmed from one that it had yet to fetch. Offers now say whether the blob is new, and a file records the trimmed seq.
- **A node that had had no room never fetched the value.** It took its own request for a rival's, and gave way to itself. The simulated disk answered before the next step, so only the test on a real tmpfs showed it.
- **Base64 with bytes above 127 was accepted,** in short lines too, because Debian 12's libsodium takes them for a slash. The new fuzzer for long lines found it.
