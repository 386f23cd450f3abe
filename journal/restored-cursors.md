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

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### Names

A cursor has one **name**, which is written in its file. It is `--name`, or else the path at which the cursor began. The witnesses and [the results](../docs/guide/results.md#several-programs-on-one-topic) use only that, and the witnesses keep each user's names apart.
So a move changes nothing, and a copy is a backup. A node hears one running `apply` of a name on a topic, and a second one exits.

If its name or its user changes, a cursor is in doubt once. It lists up to four former names, and goes on raising their records so that they do not vouch for a backup.

### Versions

A cursor's **version** rises in the save that precedes a run, or that follows it if interrupted orders are repeated. It is reported only once it is on disk, so a crash never looks like a restore, and no order waits for a report.
A **record** is the name, a version, and a MAC under a secret in the cursor's file. No other node can make one. So a single witness can prove that a cursor is old, and no number of liars can feign it.

A backup may also be from before a reimage, or from before the first cursor. So one more record has the **generation** of the name, which each new or restored cursor raises. It has no secret, and takes three witnesses.
A cursor that has moved, and is given no `--name`, also uses the generation of its path, since its replacement would be called by that.

| witnesses | are told | outlast the restore of |
|---|---|---|
| the node's neighbours | at once, and at most ten times a second | the host |
| [the sentinels](../docs/design/quorum.md) | at once for the first four changes after a quiet time, and when `apply` stops. Otherwise once a **round**, which is 15 ms for each node and at least 5 s: 61 s on 16x16x16 | its rack or plane |

A witness keeps the highest versions in the file `cursor-versions`, which it syncs beside the log's commits, at most twice a second. A sentinel replies only after that.
A witness that has restarted is told again, since it may have been reimaged. While no order runs, nothing else is sent or written.

### The check

When `apply` starts, its node asks the witnesses, unless it has done so in this run. Four neighbours and a quorum of the sentinels must answer.

| the cursor is | if | and `apply` |
|---|---|---|
| old | any witness has a higher version, or the file is new and its name is not | begins at the present, and names the seqs that it does not run |
| current | six sentinels have its record | goes on |
| in doubt | fewer than six still have it, its name has a later generation, or a former name has a higher version | stops at the first order from before its start, if there is one |

Six is one more than [may lie or be rolled back](../docs/design/fault-model.md#a-controllers-memory). Without a quorum, all but two of the sentinels within reach will do after 2.5 s, if those out of reach are no quorum either. So half a torus goes on, and a plane alone waits for the rest or for `force-quorum`.
Until a quorum has first stored a cursor, six answers of any kind count. A renumbering brings other witnesses, so orders of the earlier epoch are in doubt if the cursor had not come to that epoch's end. That covers every unread order of a removed controller.

[The fault model](../docs/design/fault-model.md#a-cursors-memory) has the case that nobody can see.

### Files of earlier releases

The file has the format of 0.3.0, which can therefore take it back at any level. That release renamed a cursor at each move, and the last of those names becomes the cursor's own. A copy that it had parted from its original stays a second cursor.
Release 0.2.0 wrote no name, so its file is called by its path. All converted files share one former name, by which a cursor finds its copies from before a move that left no trace.

### Frames

A request first follows the way by which the sentinel's statements come, which goes round dead nodes. After a second it also takes all six trees whose root is that sentinel, and two liars block only two.
The reply retraces it. Both are signed with node keys, and name the random numbers of both runs, so that neither can be replayed later.

| frame | type | fields |
|---|--:|---|
| CursorReport | 120 | a list of the sender's records. Each is a name of 16 bytes, version u64, and a MAC of 16 bytes. For a user other than root and the daemon's, the MAC's first six bytes give way to 0xC5, a u8 that is 1 with an `apply` grant and 2 without, and the uid u32. Version 0 only asks |
| CursorReminder | 121 | a list of the receiver's records, in answer to its first report on a connection |
| RoutedExchange | 122 | route u8, the ports so far, node u32, sentinel u8, is a reply u8, the node's run u64, the sentinel's run u64, round u64, a list of records, signature |

### Limits

| | |
|---|---|
| cursors | 128 records for each node. A cursor takes two, and one more for each former name and for a path other than its name. Root and the daemon's user are sure of 64, users with an `apply` grant of 32 together, and other users of 32 together. Past that, the user with the most loses the one that was used longest ago. |
| a sentinel | gets at most 67 requests a second while orders run everywhere. It keeps 80 bytes for each cursor, and up to 1 MiB of replies that wait for its disk. That is outside [the sum](../docs/design/memory.md) |
| a relay | takes 100 frames a second from a link, for each route and direction, after a burst of 1,024. It queues at most 128 KiB for each link |

### A cursor's memory

[Other nodes remember](../docs/design/cursors.md) how far `apply` has come, so a restored host runs no order again. **That assumes that word of some order since the backup has reached a node that was not restored.**
If none has, every disk holds exactly what it would after a power cut at the moment of the backup, when those orders must run. Only a round trip before each order could rule that out, and no node could then run an order while its rack is cut off.

So what can be repeated is the orders that began while a host was cut off, or in its last moments before it died, and only if the backup is newer than every order before those. The last moments are 0.1 s for a host.
For a block it is [one round](../docs/design/cursors.md#versions), at most 61 s on 16x16x16, a length that is chosen for the sentinels' load. An `apply` that is stopped reports at once.
