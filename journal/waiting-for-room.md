# What a node does when its disk is full

## The problem

A write that found no room stopped the daemon. A start then trimmed the log, if it had surplus segments, and otherwise failed too. So a job that filled the disks of a rack took that rack out of the trees. Nobody had tried full disks under load.

## The rule

A full disk is a disk that hangs. The commit stays under way, and is run again ten times a second, with the same bytes at the same offsets. Everything above the log already knew how to live with that: it relays, and vouches for nothing new. A chore that finds no room gives up its writes and keeps its deletions, so that it does not hold the only place for chores. A start's own first write became the first commit, so a start needs no room at all. All that this write records follows from what the start has read.

Only a failed write, creation or rename counts. A failed sync still stops the node, whatever its error.

## Making room

To wait would not have been enough. The old crash and restart had cured a full disk by trimming, and a log of 40 GiB should not wait for an operator for want of 4 KiB. But every trim of a running log waited for a commit.

| option | verdict |
|---|---|
| Exit if a start could trim. | The node would leave the trees for 5 s, as would all its neighbours. |
| Keep a reserve file. | It needs 18 MiB, on top of `retain_bytes` or out of the promised history. Whatever filled the disk may take that room first, and it helps only once. |
| Always keep a spare segment, and give that up. | It is within the limit, but small segments free less than one commit needs. |
| **Delete as a start does, while the commit waits.** | Chosen. It costs no room, and can be repeated. |

That trim leaves a mark, and deletes the spares and the surplus segments, or else the oldest one, at most once a second. It stops at the first segment with an unsettled entry, an entry that a neighbour lacks, or unsaved state. It passes over a segment with a source's newest *durable* entry.

State needed care. A value without a file is dispensable once its key has a newer one, and that one may be in the very commit that cannot be written. So the log notes, 16 times in a segment, which segments are dispensable, and believes that once the commit under way has ended.

Our first version also stopped at unsaved publish ids. A controller's neighbour with a young log could then never make room, since the ids needed room too. A start had always passed them, so the second version did too, and that was [a bug](bugs/forced-trim-forgot-publish-ids.md). Now unsaved ids hold their segments, which are the last 64 MiB or so.

## What it costs

- A chore asks for the free space every 2 s.
- A full disk costs history sooner than before, since no restart paces it. It may cost entries that are younger than the least retention time, as a start on a full disk always could.
- A disk whose own state has filled it now waits for room, where a restart might have cut a segment.
- A reader of a large order waits on a full disk, and so do that controller's later orders for that reader.

## What still needs room

A start needs one inode for an empty file after a lost disk or a new level, and a few blocks if the manifest file has changed since the last start. Those records guard against going back, so the start fails without them.
