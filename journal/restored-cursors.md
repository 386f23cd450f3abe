# A cursor that comes back from a backup

## The problem

A reimaged host has no cursor, so `apply` begins at the present. A host that is restored from a backup has an old cursor and an old log that fits it. It caught up, and launched
every job since the backup again. On its own disk it looks exactly like a host that lost its power when the backup was taken, to which all those orders are due.

## Options

| | |
|---|---|
| Keep the file's inode and birth time in the cursor | It sees a restore by `tar`, but no disk image or VM snapshot, and it refuses a cursor that has merely moved to a new disk. Not built. |
| Neighbours remember how far the node's log had come | It needs no new frame. But it misses a cursor that is restored alone, and wrongly condemns a current cursor beside a restored log. Not built. |
| Ask the quorum before each order | It would survive the restore of a whole block. But 4,096 nodes would write to 16 for each launch. Not built. |
| **Neighbours remember a version of each cursor** | Chosen. It is reported once a second, and only after it is on disk, so an order pays nothing and a crash never looks like a restore. |

## What it took to be safe

An old cursor skips to the present, so feigning one would skip orders. Three neighbours must agree, and the name includes the client's user id.

An independent test on real daemons broke the first version twice. Two containers with one path shared a version, and the one that restarted skipped an order: each cursor now has a random id.
And four links are enough to deliver, but not to hear three that remember, so orders ran again while two neighbours were paused: orders now wait while the silent ones could still tip the count. Two faults never cause that wait.

## What is left

The versions are in memory. If four neighbours restart while the host is off, or are restored with it, nobody remembers. Writing them down would help only in the first case, and would
cost each node a sync a second for its neighbours' orders. `apply` promises each order at least once, and the runbook's restore of a block removes the cursors.
