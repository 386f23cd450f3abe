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

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/large-values.md), which has the main rules.

### Large values

`publish` shows its progress on a terminal, or with `--progress`. It refuses a file that changes while it is being read. `--jsonl` takes no large values. A pipe
is first copied to a nameless file in `$TMPDIR` or `/var/tmp`. With `--wait`, the default timeout grows by a second for each MiB.

### What you can rely on

- **Whole or not at all.** A node checks the SHA-256 of its whole file before each `get`, delivery or run. The reader then holds that file open, whatever becomes of the node. A node also checks each piece that it serves, and its whole file when the same bytes are published again. A damaged file is fetched again.
- **The bytes go first, and the message last.** Until then nothing has been published, and the controller's other messages overtake it. If the publisher or the controller dies, the nodes delete the pieces. For a controller they wait 30 s, or for as long as they are cut off, and keep a value that is already whole until it returns or their logs are short of room.
- **An acknowledgement means what it always does.** The controller, a majority of its neighbours and a quorum of the sentinels have synced the bytes. With [`--wait early`](../docs/design/quorum.md) the sentinels may lack them. `--wait all` counts the nodes that have them. If a publish takes over 25 s, they confirm the value once more before it is acknowledged.
- **A retry is acknowledged only if those nodes keep the value for its message,** or kept it until retention passed it. Either they or the controller must have run since then. Otherwise it is *unknown*, and some nodes may have reported a gap in its place.
- **A restart costs only its own time.** The node checks the pieces that it had, and fetches the rest.
- **An order does not wait for slow sentinels.** Its message goes out about a second after the last receipt, and only its answer waits for the rest. That is *unknown* if they have no room, or do not confirm it within 30 s. State is refused then.
- **As state** it outlives retention. A reimaged node fetches it.
- **A node that has missed a value is `catching-up`** until it has it, and [back-pressure](../docs/design/back-pressure.md) makes further values wait for a slow node.

### From a program

A plain `publish` refuses over 64 KiB. In C++, set the message's `file`, which `ValueFile::from_bytes` also makes. In Python, call `publish_large`.

Without `large_in_files`, and with `get`, a value of any size is read into `message.data`.

Python reads a large value into memory only if the delivery's `data` is used. Until then the delivery holds a descriptor.
A program under `apply` may open a large value as `/dev/stdin`. If all users may enter the data folder, only root and the daemon's user may.
A client that [does not ask for large values](../docs/reference/client-protocol.md) sees a gap in place of one, and its `get` is refused.

### Room on the disk

Each value is a file `blob-SOURCE-SIZE-SHA256-…` in the data folder, with a small `.table` beside it. They come on top of the log's `retain_bytes`, and are not compressed.
A controller's messages with the same bytes share one file, so publishing a value again sends nothing.

| | |
|---|---|
| state | stays while it is its key's newest, whatever the limits. A controller refuses a value that would make its state grow past [`max_state_value_bytes`](../docs/reference/configuration.md), by default 4 GiB. Keys with the same bytes count once. Nodes take no further value from a compromised controller that has over twice as much. |
| any other value | stays while the log holds its message, within `retain_value_bytes` (8 GiB) and 4,096 values. Beyond those, the controller with the most loses the one with the lowest seq, which readers then see as a gap. That happens once the new value has its message, so state, a retry and a refused publish displace nothing. A new value waits rather than displace one that is under 20 s old. Once it has waited for that long, later values wait behind it. Values that were under way together, or that the node had missed, may pass the limit until it has had them for that long. |
| all together | take at most half of the room that they and the log have. The log shrinks to make that room, down to five segments, and one more segment's worth stays free: 384 MiB in all by default. Until its message, a new value may use free room beyond that half, and displaces old ones only if there is none. If other files grow, values that are not state give way. When the disk is nearly full, unfinished values do too, and the node fetches them again later. A controller then refuses a publish whose message has yet to go out. |

**No lack of room deletes a value in the 20 s after its last message.** A restart within that time begins it again, so a node whose room is full of such values then takes new ones up to 20 s late. If its log lasts less than that, its readers get gaps. On a disk that is nearly full, the files of small state wait for it to end, and publishers may too.
A daemon that could start only by deleting such a value exits, and asks for room.

A value's room is reserved before any of it is sent. If the controller, too many of its neighbours or, for state, too many sentinels have none, the publish is refused, and names them.
Any other node without room goes on with everything else, and fetches the value once it has room. Until then `check`, `get`, `subscribe` and `apply` say so, and `apply` stops at that order unless it has `--accept-gaps`.
Replacing a key takes room for both values. A retry takes none, unless its controller lacks the value, or is still recovering after 5 s. A deleted file keeps its room until its last reader has closed it.

### A value that no neighbour has

A node waits through a partition of any length. It gives a value up only when more neighbours than may lie say that their retention has passed it, directly or through another neighbour, or when its controller has been revoked and nobody supplies it for 4 s while a quorum of the sentinels is heard.
A compromised controller can name bytes that it gives to nobody. Every healthy node then waits alike, and `check` warns after 10 s. The node is then `ready` without that controller's values, until its neighbours turn out to have one, or it hears a quorum again after hearing none. If one healthy node gets them, all do.
Publish the same bytes again to mend such a value, or run `toruscast skip-gap` on the node, which gives up all that it lacks of that controller's values. State is fetched again when `get` or `apply` asks for it.

### How it works (`src/blobs`)

The bytes of a large value are a **blob**. The log holds only its **reference**: the size, the SHA-256, and the digest of its table. So the trees' majority and the controller's signature decide what the value is, and neighbours only carry it.

1. The controller writes the blob to its disk, and seals an entry without messages that **offers** it (`Outbox`). The next such entry, or a restart, ends the offer. It lapses unless it is repeated.
2. Each node reserves room (`Allocator`), and fetches **chunks** of 64 KiB. It asks for chunk n from its parent in tree n mod 6, so each byte crosses into each node once, and the controller sends it once. If a tree stops or lags for 50 ms, its chunks come from any neighbour that has them (`ChunkPicker`).
3. The **table** lists the state of SHA-256 between each two chunks, and comes first. So a node checks each chunk before it passes that on, and the same pass proves the SHA-256 of the whole.
4. Each sentinel floods a signed **receipt** once it has synced the blob (`Receipts`).
5. With a majority of its neighbours and a quorum of receipts, the controller proposes the message. An order that need not settle waits for missing receipts only as long again as it has taken, or a second.
6. The publish is acknowledged only while those words hold (`Outgoing::is_on_a_quorum`). If they are lacking or too old, the controller offers the blob again, with the message's seq in the ticket. A node then vouches only if it keeps the blob for that message. A take-over waits in the same way for each value that it copies.

A node that finds a reference in the log or the state, and lacks the blob, takes step 2 by itself. A start checks each chunk of an unfinished blob, and goes on from those that are right.
Every node takes a controller's blobs at what its entries leave of its [`max_bytes_per_s`](../docs/guide/rate-limits.md), and those that it has missed at that rate again. Threads of their own hash, read and write the files, and a node has at most six chunks under way on each link, each way.
[The wire format](../docs/reference/wire-format.md) has the frames, and [the journal](large-values.md) the measurements.
