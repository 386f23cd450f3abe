# Repairing the log in place, and starting without reading it

This decision still stands.

**The problem.** Only a start could find out what a log held, and it did so by scanning all of it. So a read that met one flipped bit
made the daemon drop its links and open the log again. A review measured 15 s for 6 GiB. With three of a controller's neighbours
damaged at once, the whole cluster stalled for 4 to 10 s. Every start also left one more segment file.

## Damage under a running node

The protocol could already fill a hole. What was missing was a way to make one without a start. Now a failed read takes the entry out
of the index, and a chore lists what else in that segment is intact. The same chore, run slowly, is the scrub.

| question | chosen | not chosen |
|---|---|---|
| A damaged page of the index | Rebuild its run from the segment. | Make a hole of its 256 entries. That is less code, but loses intact entries that the neighbours have trimmed. |
| A damaged promise, staged entry or newest entry | Memory has them all. Begin the next segment early, since its opening repeats the first two, and write the newest entry again. | Mark the acceptor `forgot`, as a start must. That spends the fault budget although nothing was forgotten. |
| Whether to write holes down | No. The repaired copy is simply the later one, and an open hole is found again. | A new kind of record, which could itself be damaged. |
| A file that does not open | Damage only if the directory lacks it. | Any error. A node that ran out of descriptors would turn its whole log into holes. |

The first scrub listed every entry of every segment. That takes up to 2 MiB, and a controller's bounds already add up to 63.9 of its
64 MiB. A routine pass now only checks CRCs, and a segment is read a second time if that finds something.

The first scrub also passed over a damaged page whose entries were in the segment before, which the model test found at once. Nothing
was lost, but the next reader of those entries had to wait for the repair.

## A start

| option | |
|---|---|
| An index file beside each segment | It needs its own syncs, renames and rules for a crash, and doubles the files. |
| One snapshot of the whole index | It is written again and again, and grows with the log. |
| A summary of each segment in the next one's opening | Chosen. The opening already counts whole or not at all, and the summary costs no sync. It lists only runs and their pages. |

The hard part seemed to be the state tables and the publish ids, which were rebuilt from every entry. But both must already survive
retention. So a start may skip exactly the segments that retention could trim, and needs no new snapshot. The price is that ids are
saved about once for each 128 MiB of log, at 2.5 MiB for a full history, and that a log without limits now copies its state to files too.

Whenever something in a skipped segment turns out unreadable, recovery begins again and scans that segment. So the old rules for torn
writes, lost newest entries and `forgot` apply unchanged. The last 64 MiB are always scanned.

`bench/start-time --gib 20 --dir D` gave these times for three starts, on a virtual disk, with the files dropped from the guest's page
cache. The machine's 32 cores were overloaded by other work, so they are rough.

| | answers | relays | ready | read |
|---|--:|--:|--:|--:|
| 2 GiB, scanning all of it (a9480c5), on a machine that was busier still | 8 to 18 s | 9 to 19 s | 9 to 19 s | 2,085 to 2,088 MiB |
| 20 GiB, with summaries | 0.78 to 0.83 s | 1.07 to 1.17 s | 1.31 to 1.36 s | 208 to 220 MiB |

A flipped bit that a subscriber met cost no link, and the slowest `status` meanwhile took 20 ms. The old code did not answer `status` within its 5 s.

Three things can still make a start slow. It scans whole segments, so a larger `segment_bytes` costs more. It reads every file of the
current state. And only a segment that begins while the node runs moves the scan past ids and state, so a node that is restarted late
in every segment scans more each time, until one run lasts longer.

## No file for each start

A start now goes on in the last segment, unless anything past its end looks like a record. What a torn write left there could
otherwise line up behind a new group, and come back.

The first version wrote only a seal there. Two tests of the simulator then failed: a start used to write a checkpoint, which records how far
each stream had come, and a node that later loses its newest entries needs that to leap over them without an operator. So a start
writes a checkpoint still. It cannot while entries are staged, because a checkpoint drops those, and outside an opening a torn write could keep
the checkpoint without the records that repeat them.
