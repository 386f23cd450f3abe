# Knowing an id for as long as the log keeps it

## The problem

A controller kept fingerprints of its latest 800,000 ids in memory, and its log can keep many millions of messages. [A later retry was sent again.](bugs/late-retry-of-a-plain-id.md) A fresh plain id must be looked for among all the old ones, so whatever holds them is on the path of every such publish.

## The options

Only the last was built. The others fail by arithmetic.

| option | verdict |
|---|---|
| More tables in memory | They take 10 bytes an id, and a log of the default size holds 14 million at the peak. |
| A Bloom filter for each table on disk | In the 7 MiB that could be freed, 14 million ids get four bits each. A look-up would then read 20 tables. |
| An index beside each segment | It would go with its segment, but a look-up would read hundreds of files. |
| One hash table on disk, changed in place | Each batch of ids rewrites nearly all its blocks, and a crash in between needs a journal. |
| **Sorted runs that are merged by size** | A look-up reads one block of each run, and 3 million ids make at most five. |

`IdArchive` takes each table that leaves memory, unless the log has already trimmed its messages. So a controller with fewer than 900,000 ids in its log has no run, and other nodes never have one. Memory holds eight bytes for each block of 511 ids. A merge goes on in pieces of 256 KiB among the log's chores. A run that the log has begun to trim is merged no more, or the oldest would never go.

A look-up never waits for the disk. If a block is not in the cache, that client's publish waits and the loop goes on. A start reads every run once, which checks it and brings it into the cache. It makes a damaged one again from the log. Until such a start, the ids that would lie in a damaged block are answered *unknown*.

A reimaged controller fetches its stream before it publishes, and so makes its runs again. If it has leapt over a part, it holds fresh plain ids until that hole is filled or given up. Only the cache's side of that wait has a test.

## What it costs

One controller of three nodes took four million empty messages with fresh plain ids, twice on each version in turn, on two cores of a busy machine. The table gives the controller's CPU time for each message in µs.

| ids so far | 0.4.0 | with the runs |
|---|--:|--:|
| up to 800,000 | 6.1, 7.3 | 7.4, 6.0 |
| 1.6 to 2.4 million | 9.6, 10.1 | 16.9, 12.9 |
| 3.2 to 4 million | 8.6, 8.9 | 20.0, 21.0 |

Twelve microseconds are 4% of a core at 3,000 messages a second. Messages without an id, and ids of the form `after:SEQ:NAME`, need no look-up. The controller's peak memory was 43 and 44 MiB, against 41. The runs take eight bytes an id on disk, and twice that during a merge.

## What is left

- Ids that were already too old for release 0.4.0 at the upgrade are not read from the log again.
- A host that becomes the controller while it runs begins with the latest 65,536 ids. One that becomes so at a start, as by seeding, reads its whole log.
- A controller that restarts once more while it fills the hole of a leap takes that hole for damage, and does not wait for it.
