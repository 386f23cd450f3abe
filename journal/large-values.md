# Large values

**The problem.** A table with one route for each of 4,096 nodes has 110 KB, and a message could have 64 KiB. The aim was 1 GiB, with 64 MiB reaching
27 nodes at four fifths of what one controller sustains, while small orders stay within twice their calm p99. [The manual](../docs/large-values.md) has the result.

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

## What went wrong

- **The controller sent six copies.** A chunk was overdue 50 ms after any neighbour had it, and the controller has everything from the start. On a loaded machine each of its neighbours took 56 of 64 MiB over
  that one link, at 36 MB/s. The simulation, with hops of 1 ms, was too quick to show it. A stripe whose parent delivers is now overdue only as far as it lags behind the others, and a link's own stripe goes first. The same link then carried 13 MiB.
- **A value's bytes were taken for requests.** They followed their request unframed. If the request was refused unread, as with a key of 100 KB, a value that held publish frames published them. The value is now a frame of its own.
- **A start reads only the end of the log.** So it could not tell the blob of a failed publish from that of an old order, nor a blob that it had trimmed from one that it had yet to fetch. Offers now say whether the blob is new, and a file records the trimmed seq.
- **A node that had had no room never fetched the value.** It took its own request for a rival's, and gave way to itself. The simulated disk answered before the next step, so only the test on a real tmpfs showed it.
- **Base64 with bytes above 127 was accepted,** in short lines too, because Debian 12's libsodium takes them for a slash. The new fuzzer for long lines found it.
