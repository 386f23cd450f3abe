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
| Neighbours remember a version of each cursor | The first design. It is reported once a second, and only after it is on disk, so an order pays nothing and a crash never looks like a restore. |

## What the first design took

An old cursor skips to the present, so feigning one would skip orders. Three neighbours must agree, and the name includes the client's user id.

An independent test on real daemons broke the first version twice. Two containers with one path shared a version, and the one that restarted skipped an order: each cursor now has a random id.
And four links are enough to deliver, but not to hear three that remember, so orders ran again while two neighbours were paused: orders now wait while the silent ones could still tip the count. Two faults never cause that wait.

## Why it was not enough

The versions were in memory, and silence counted as consent. With four neighbours restarted, or a block of seven restored, real daemons ran the orders again. A block needs witnesses outside it.
The figures are by arithmetic, for 16x16x16, unless they say otherwise.

| | |
|---|---|
| Write the neighbours' memory down, and no more | It closes the restart, and not the block. Kept as one half, since it is told within 0.1 s. |
| Stop and ask whenever the neighbours went down too | A rack's power cut would need an operator. Not built. |
| The 45 nodes of a node's three rings remember | Only two of six rays leave a plane, and two liars can silence those. With 1% of the nodes dead, about 0.5% would have three rays blocked. Not built. |
| Every node remembers every cursor | No assumption about sentinels, but 330 KB on every link at each start, and nothing says when one has heard it all. Not built. |
| The sentinels remember each node's boots | A snapshot of a running host has the same boot as the orders after it. Not built. |
| **The sentinels remember the versions, once a round** | Chosen. One round took 396 frames in all in the unit test, so a node carries about 6 a second if orders run everywhere. It rests on the assumption about backups that the controllers already need. |

The MAC under the cursor's own secret is what removed rules. One witness is now proof, so the count of three, and the wait while silent neighbours could tip it, are gone.

## Wrong guesses

- **That proof of an old cursor can be acted on at once.** A restored block that started first took its own old log for the present, began there, and ran the rest again. It now waits for the same answers as a current cursor.
- **That six sentinels are always more than a block has.** One plane of 3x3x3 has eight. An independent test found that.
- **That a random id keeps cursors apart for free.** After a backup, a reimage and a restore, the old id still had its own last version, and so was current. The same test found that. The path now has a generation.
  That cannot be told from two containers with one path, so `apply` stops and asks in place of skipping.

## What it costs

A node that starts while it is cut off no longer runs the orders in its log, since that is just what a restored one would do. Two tests relied on that, and now give `--from-start`.
A neighbour of a node that runs orders syncs one more file, at most twice a second. Its effect on the main job's latency was not measured.

## What is left

A backup from a block's last round, followed by its sudden death: see [the fault model](../docs/design/fault-model.md#a-cursors-memory). Some such time must remain. Its length need not: a round of 1 s would cost each sentinel 4,096 signature checks a second.
