# From a decided entry to the disk and the subscriber

**The problem.** At the peak with turns of 10 ms, one subscriber that reads everything was 9 to 12% of a relay's CPU, and the log 15 to 19%.

All figures are shares of `perf` samples on plain relays, with logs on tmpfs, on a crowded AMD EPYC VM. Whole runs differed by more than these changes gain.
So each pair ran side by side in one cluster, on alternate relays of a ring of 16 with 10 controllers. **Each pair is one run,** of about 3,000 samples for each side, with LZ4.

## Subscribers

| | serving clients, % of a relay | |
|---|---|---|
| the kernel takes the data straight from the entries, in one `sendmsg` of many pieces | 11.5 before, 10.8 after | **kept,** since the next step builds on it |
| the same pieces are copied into shared memory, and the socket carries 21 bytes | 12.1 before, 7.5 after | **kept** |

**Our first guess was wrong.** We took our own copy and the `malloc` of the queue for the larger part. Without them, `sendmsg` was 7.4 of the 10.8: the kernel now had the cache misses, and it also cleared each new page (2.9) and allocated and charged its buffers (1.8).
Its copy was only 1.7. We did not measure a kernel that leaves new pages uncleared.

With Zstandard and 40 controllers, feeding is about 7% of a relay of 0.045 core: the copy 1.8, walking the messages 1.4, and finding the entries 0.7. That profile is from an overloaded run.
A subscriber that reads only its own orders causes no copy and hardly any writes, so by that profile it costs about 0.0015 core. We did not measure one.

### Why it is no ring of entries

| design | why not |
|---|---|
| A ring of whole entries that all subscribers parse | Targets, withheld state, approvals, key filters and large values would need a second copy of their rules in the client. A reader that is overrun must start again, and that happens just when its machine is starved. |
| The log's write buffer as that ring | It would also save the copy, at most 1.8%. But it shows staged and unsynced entries, the log cannot wait for a reader, and shared memory gets no huge page for the disk. |
| Passing the segment's file | The log is written past the page cache, so each read would go to the disk. |
| A ring for each subscriber, in which it writes its position | A client that can write to the file can hold its locks. And one that keeps each ring after its connection has ended ties up the daemon's memory without a bound. |

None of these was built. What we built is only another way for the same frames. The daemon still decides on each message, after the sync, and there is one sealed buffer in its life.

**The client never writes to the daemon.** It peeks at its socket, and takes an announcement out only when it has read those frames. So an empty socket means that the buffer is free.
The daemon then begins at the buffer's start, so only as much memory is touched as one commit needs. What does not fit goes through the socket, and a slow reader is served as it was before.

**The client copies each frame once,** and then checks the buffer's round. Reading in place would be wrong for a client that has been dropped, since its successor's frames may be there by then.

**What it does not help.** One subscriber has the buffer at a time, and one that stops reading keeps it. Others then use their sockets. The Python client and `apply` do not ask for it.
Controllers and their neighbours do not offer it. With only 256 KiB for it, both went past 64 MiB if their log holds an hour of the peak.

## The log

| | % of a relay | the least |
|---|--:|---|
| the copy into the write buffer, and the CRC | 1.4 | 1.3, for 6 MB/s at 10 GB/s |
| the write to tmpfs | 3.8 | the kernel's. A disk takes the buffer by DMA |
| checking the file's name, and the standby thread's alarm | 0.9 | two system calls for each commit |
| the index, the cache, and freeing its oldest entries | 1.8 | |

This is the same profile with 40 controllers. The log copies each byte once, and must, since a direct write needs whole aligned blocks. So we left that alone.

**The one large item was no copy.** Once a log is full, every attempt to commit asked each source's index whether unsaved state holds up the next trim. That was 8% of a relay in a profile of only 469 samples with 40 controllers, and 1.8% with 12.
Sources without unsaved state now skip the search, which gave 0.7 with 10 controllers. And the question is asked 16 times in a segment, or at every commit while the answer is yes, which took it under 0.3. The trim itself still asks.

`malloc` and `free` are 3 to 5% of a relay, of which entries have about 2. A pool for them would have to fit sizes from 200 bytes to 68 KiB within the same bound. We did not try it, since [other allocators gained under 1%](cost-of-an-entry.md).

Together with larger entries, Zstandard and the bulk path, a plain relay of the ring went from 0.086 core to 0.050, in one run each. A relay of a ring has two links, and not six.

## What else the log asks of a disk

In a run on 128 machines, the disks of four stalled for 0.7 to 2.6 s at a time. The 32 logs of a machine shared one device. We suspected the first trims, since the logs were then about to be full.

**Trims ask for little.** We traced one relay through 39 segments of 4 MiB, most of them with a full log. It created no file, and removed one. Each segment cost three renames, a sync of the folder and a truncation by its unused end, and 12 had one commit that lengthened the file.
One node of a stalled machine had committed only 115 MB by the end, so its log had never been full.

**The scrub began in the middle of the run.** Its first pass starts 60 s after the log is opened, and the torus took 42 s to come up. So from about second 18 on, each node could read 4 MiB/s, in one piece, which is 134 MB/s for a machine.
The median wait to the last node rose from 12.7 s to 18.1 between seconds 18 and 19. But the first stall of one machine came earlier than that. So the scrub is at most a part of the cause.

The scrub now reads a sixteenth as much while commits are slow, or write more than it reads. The lab reports a device's reads, discards and flushes.
