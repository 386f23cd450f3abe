# Telling a torn write from damage

**The problem.** After a power loss the last write may be partly on disk, in any order. Cutting the
log at the first bad record is right for that and wrong for rot: it would silently drop delivered
entries, and promises made to a controller. Calling every bad record damage is wrong too: after a
rack loses power, every neighbour of a controller would say `forgot`, and it could not start.

**Chosen.** Each record names where its commit began, and one commit runs at a time, so a later
commit's record is proof of an earlier sync. It needs no second write. The last commit has no such
witness, so an empty one follows it at a clean stop or after a quiet second. A superblock with the
synced length was rejected on paper: it costs a second write for each commit. We wrote our own log
because the embedded stores we know of cut at a bad record, skip it or refuse to open, and do not
say which entries to fetch again. We did not benchmark one.

**No manifest.** A segment's opening is synced under a spare's name and then renamed, and trimming
happens only then. So a crash in a start, a roll or a trim leaves the old state or the new one. The
`.open` suffix shows a lost last segment, which numbers alone cannot. (A roll has since left the
commit: see [log-speed.md](log-speed.md).)

**Measured** with `build/bin/log_bench NEW_DIRECTORY [SPARE_MIB]`: one log, 6,000 commits of 60 KB,
ext4 on a virtual disk that other work shared, three runs each.

| | |
|---|---|
| commit to a growing file | p50 0.20 to 0.28 ms, p99 0.30 to 0.48 ms |
| commit into spares (448 MiB) | p50 0.15 to 0.18 ms, p99 0.26 to 0.34 ms |
| recovery of 360 MB | 560 to 970 MB/s cold, 2,600 to 3,500 MB/s from the page cache |
| old entries one by one, cold | 1,250 to 1,790 MB/s |
| the same without read-ahead hints | 1,230 to 1,940 MB/s |

We expected the hints to matter. On this reader, which goes nearly in file order, they do not: the
kernel's own read-ahead does as well. They stay for several neighbours at different places in one
file, which is not measured. "Cold" drops only the guest's cache.

**Do the tests bite?** Five syncs were removed, one at a time. The model test caught four. It missed
the directory sync at the start of recovery, which takes a kill and then a power loss at two
particular steps; `AnUnsyncedDirectoryEntryIsNeverTakenForAMissingSegment` was added for that.

## The finer rules of the log, and their reasons

[The manual](../docs/reference/log-format.md) has the format and the main rules.

**Earlier formats, and references.**

The format is 15. Format 14 is read too: its messages have no [attributes](../docs/reference/wire-format.md#attributes). So is format 13, in which also no checkpoint takes a skip back. So is format 12, which also has no message that [ends an epoch](../docs/guide/renumbering.md), and no tag. So is format 11,
which also has no record of type 10 and zeros for the epoch, and is taken to be of the config's. A start in another epoch, or with another node key, begins a new segment.
The tag is four bytes of a digest of the node's public key. A [new key](../docs/guide/keys.md) begins a new segment. A mark of a [complete disk](../docs/design/consensus.md), or a note of a certified entry, counts only in a segment that has the present tag.

A controller's neighbour writes a reference in place of a decided record when the same bytes are
staged in the same segment. The entry is then held only while both records are intact: damage to
either leaves a hole. The reference comes second, so a torn write never keeps it alone.

**The index.**

Up to 256 consecutive entries of one source in one segment form a *run*. Memory holds about 9 bytes for each run, as its difference from the run before, and
a slot of 8 bytes for each of a source's newest entries, of which there are at most 384. The slots of an older run go into an
*index page*, which is an ordinary record of a later commit. So retention never takes a page before its entries.
When a segment ends, all its remaining runs get pages in the next one's opening. A page is read back when one of its entries is
wanted, and the eight pages of each source that were written or read last stay in memory.

Pages and summaries hold nothing that the entries' own records do not. So a damaged one costs no entry: the segment is scanned
instead. A scan uses a page only if it says exactly what the records do.

**Going on to the next segment.**

Every commit is one write for each 2 MiB, and one sync. All other work on files is a *chore*, which runs on another
thread and which no commit waits for.

1. At a random point between a half and three quarters of a segment, a chore *prepares* the next. It syncs two headers with an opening of
   length 0 into a spare or a new file, names it, syncs the directory, and takes `.open` off the last.
2. When the segment is full, the next commit writes the finished headers, the opening and its own
   records to that file, as one group. If the file is not ready, the full segment grows meanwhile;
   only past 1.5 GiB do commits wait.
3. Once a later group is durable, a chore cuts the previous segment's file to the length that it used, and recycles or deletes what the opening trimmed.

When a start begins a segment, nothing waits, so the opening is synced before the file is named, and `prepared` is 0.

**Commits.**

| when | how |
|---|---|
| commits usually take over 0.15 ms, and this one does not lengthen its file | through Linux's native asynchronous I/O. The loop submits it, and is woken when it has been synced |
| otherwise | with a write that blocks |

The thread that runs the loop makes these calls itself, and a second thread stands by. That one takes the loop over
at once from a blocking write to a disk that is not quick, and within 6 ms from any call that hangs. So a node goes on relaying whatever its disk does.

On such a disk a growing log lengthens its last file by 8 MiB at a time, up to `segment_bytes`, once it has committed 4 MiB since its start.
If the kernel refuses asynchronous I/O, as when `fs.aio-max-nr` is used up, the node does without it.

**A start.**

An older segment is scanned after all if its summary is missing or damaged, if its file is too short, if a source's newest entry in it
cannot be read, or if both checkpoints of the next segment are damaged. Other damage to it is found [later](../docs/reference/log-format.md#damage-while-the-node-runs).
If an entry is logged twice, the later copy counts. `toruscast log dump` always scans everything.

A start then goes on writing in the last segment, so a node that keeps crashing does not leave a file each time. Its first group
there is a checkpoint, or a seal if entries are staged. It begins a new segment
if the last is damaged or of an earlier format, has remains of a torn write, or is well filled or old; if something is to be trimmed; if a checkpoint has to
record that a promise may be lost, that staged entries were dropped, or that a skip [past a fence](../docs/design/consensus.md#revocation) was taken back; or if `spare_bytes` is set and the last segment is no spare.

**Damage.**

| damaged | repair |
|---|---|
| an entry | It becomes a [hole](../docs/design/protocol.md#holes-backfill), which is fetched from the neighbours and written to the last segment. |
| a source's newest entry | It is written again from memory. |
| anything in the last segment, which may be a promise or a staged entry | The next segment begins early, and its opening repeats those from memory. Nothing is marked `forgot`, unless the node stops before that. |
| an index page | Its run is rebuilt from the segment's records, while the readers of those entries wait. |
| both headers, or the whole file | All of the segment's entries become holes. |

Once damage is found in a segment, a chore reads all of that segment at the disk's own speed, and lists what is intact. A block that
cannot be read counts as damage. A file that exists and cannot be opened, as when descriptors have run out, does not.
The damaged bytes stay where they are until retention takes their segment. A hole that is still open at a restart may be
forgotten, and is then found again in the same way.

**The scrub** finds damage that nobody reads. It is a chore that goes through the log from the newest segment to the oldest, and reads
`scrub_bytes_per_s` once a second. At the default of 4 MiB, a pass over 40 GiB takes about three hours. A pass begins at most once a
minute, and the first a minute after the start. The scrub drops what it has read from the page cache. A log that is written faster than it is
scrubbed is only sampled, and its entries are soon trimmed anyway. `status` and the [metrics](../docs/guide/monitoring.md) show the scrub's progress
and what has been found.

**Retention.**

**Young entries are rewritten first.** A node that catches up writes a quiet source's newest entries before a busy source's old ones.
So when a segment begins, the log looks at those that the next trim will take. An entry there may be younger than
[the least retention time](../docs/guide/rate-limits.md#the-least-retention-time) if its segment is, and if no more of its source has followed it than the source's rate
allows in that time. Such entries are written again, in pieces of at most 512 KiB, and the node appends nothing else meanwhile. A copy's age counts
from when it is written. A node that keeps up rewrites nothing, since its oldest segments are older than that. If a segment is due before its turn has come, as after a restart, it stays until
the next one begins, and no spare is kept. At most two stay in this way, and none at a start on a full disk.

**So are entries that are not [settled](../docs/design/quorum.md#retention),** the newest first, up to a share for each source. The shares add up to 5/16 of what the limit leaves beside four segments and 4.5 MiB, and none is over 64 MiB.
The limit on age takes them all the same.

**Age** is measured by the log's own clock, which is monotonic, so setting the system's clock has no effect on a running node.
At a start, that clock goes on from when the last segment began, plus the time since then by the system's clock. That addition
is never negative, and at most an eighth of `retain_age_s`. So a wrong clock drops entries early by at most that eighth,
and a node that was down for long keeps its entries for longer than the limit.

**A disk that is too small** for `retain_bytes` lowers that limit, so that one segment's worth stays free. With small segments that is up to 18 MiB instead, since large commits overrun them. The log measures the free
space at a start, whenever it prepares a segment, and after state has been written to files. If those have taken its room, it trims at once, and further files wait for that. It does so with a mark, as a start does (see below), once all that it has written is durable. A log that has a least retention time begins a segment early instead. Several daemons on one small disk each take its free room for their own, so give them limits that add up. A log never goes below four segments, and never does this with `retain_bytes = 0`.
Spares beyond the first are written and kept only as far as they leave the same room free.
A start on a full disk deletes surplus segments before it writes its opening, except for the last and those with a source's
newest entry. It first leaves the mark `trimmed-N`. If it fails or dies after that, the next start finishes the trim, by the checkpoint in segment N, and reports no damage.
Only if the disk could not even take that empty file does the next start find holes, which are in history that was due to go.

**Unsaved state on a small disk.** When the disk has room for less than three more segments and 18 MiB, and a value that is only in the log holds back the next trim,
the node appends nothing until it has copied that value to its file, which it does at once. If such a value keeps a start on a full disk from deleting anything,
the start copies the values of all surplus segments first. For room it deletes surplus segments that have none. No mark covers those, so if it dies before its opening,
the next start reports them as missing. If the disk has no room at all and every surplus segment has such a value, the start fails until some room is freed.

## The rules in full

These are the details of 0.4.0 that [the log's format](../docs/reference/log-format.md) leaves out.

| file | |
|---|---|
| `trimmed-N` | an empty file, which says that a start on a full disk deleted segments before N on purpose. The log removes it once it has trimmed all of those |
| `publish-ids-N` | the latest [publish ids](../docs/guide/publish-ids.md) of source N, on its controller and that one's neighbours. It is made of pieces, each padded to a block: a SHA-256 of the content, and the content as bytes, which is the first record's number as u64, with its top bit set, and then up to 2,048 records. Up to format 14 that bit was clear, and the records had no content hash. It is replaced by renaming `publish-ids-N.new` |
| `publish-ids-N.older-K` | on the controller of source N, the fingerprints of table T, where K is T modulo 9. Table T has the ids numbered from 100,000 T + 1 on. Its pieces are framed in the same way. Each has the seq after which the chain begins as u64, T as u64, and then the first eight bytes of some ids' hashes |
| `results` | no part of the log: what `apply` has [reported](../docs/guide/results.md). It is made of batches, each padded to a block: u32 format, a SHA-256, and the records. Those of gaps and interruptions come last in a batch, where 0.3.0 passes over them. A node runs without it |
| `cursor-versions`, `version-marks`, `unsettled-trims` | in the same batches: [other nodes' cursors](../docs/design/cursors.md), the seq at which each stream passed to each version of the manifest, and a controller's orders that were [trimmed before they settled](../docs/design/quorum.md), with how far it has seen its stream settle |
| `level-N` | empty. The cluster has reached that [level](../docs/guide/upgrades.md), and a release that lacks it does not open the folder. Under a manifest of level 1 it is `level-2`, and `level-3` once a quorum runs this release |
| `manifest-N`, `manifest-ballot` | no part of the log: each certified version of [the manifest](../docs/guide/manifest.md) as its frame, and a sentinel's choice and vote for the next. Each is u32 format, a SHA-256, and the content as bytes. A damaged version is fetched again |
| `sure-choice` | in the same form: the id of that choice, or zeros if the sentinel took it over in doubt |
| `queued-revocations` | in the same form: the revocations that [wait for an earlier one's fence](../docs/guide/revocation.md), each as bytes |
| `installed-manifest` | in the same form: the text of the manifest file on which the node last ran. It [refuses a file](../docs/guide/signing.md) that contradicts it |

The tag is four bytes of a digest of the node's public key, so that a [new key](../docs/guide/keys.md) voids the notes that a thief of the old one may have left. A seal record follows the last group at a clean stop, or after a quiet second. An opening repeats the staged entries that a leap has passed, and the records of certified entries.

### Running a commit

A commit is one write for each 2 MiB, which is direct and synchronous (`O_DIRECT | O_DSYNC`) where the file system allows. Another thread prepares the next segment and recycles old ones, and no commit waits for that.

A second thread takes the loop over within 6 ms from any call that hangs, so a node goes on relaying whatever its disk does. A failed write or sync stops the node, and is never retried.

### A start

A start reads every segment's header, and scans at least the last 64 MiB of the log. It takes each older segment from its *summary*, which is in the next segment's opening.
The scan also reaches back to any state or publish id that is not yet in a file, and to the first [large value](../docs/guide/large-values.md) that the node lacks. If an entry is logged twice, the later copy counts.
The state is rebuilt from its files and the scanned entries. Copies of older entries are left out of that, since the deletions that followed them may not be scanned.

The node then goes on writing in the last segment if it can, so one that keeps crashing does not leave a file each time.

### Recovery

One commit runs at a time, and a synced record is never overwritten. So a valid record of a later group proves that a bad record was once whole on disk.

| found | taken as | then |
|---|---|---|
| a bad record, and no later group or segment | a torn write | cut off there |
| a prepared last segment with no whole opening | never begun | the file is replaced |
| any other bad record; a missing segment | damage | all that is valid is kept; the stream goes on after its newest intact entry, and [holes](../docs/design/protocol.md) are filled beside it |
| damage after the last checkpoint; a newest entry lost; an empty directory; staged entries whose controller the node's manifest lacks | a promise may be lost | the pledge is marked `forgot`, on disk, before the node speaks |
| staged entries that begin past the log's end, and no such damage | a [leap](../docs/design/protocol.md), which has no record | the leap is made again, and the entries stay |
| a segment below the first kept | an interrupted trim | deleted |
| another node's id | a copy or a renumbering | staged entries are dropped; pledges are kept, but no longer say that the disk is complete |
| another epoch | a [renumbering](../docs/guide/renumbering.md) | if it is of a later epoch, or was not drained, the node does not start, and changes nothing. Otherwise promises, bids and staged entries are dropped |
| a block that cannot be read, wherever it is | damage, even past the last record, since it may have held a later group | as above |
| another cluster or format; read errors and not one intact header | | the node does not start, and changes nothing |
| both `segment-N` and `segment-N.open` | two copies of a log in one folder | the node does not start, and changes nothing. Keep only the newer copy's files |

Two losses cannot be seen: damage to the last group before anything follows it, and the last segment being cut short. Like a rolled-back disk, they count against the fault budget.

### Damage while the node runs

Every read checks its record's CRC, so damaged bytes are never served. The node repairs what it finds, and goes on delivering meanwhile.
A damaged entry becomes a [hole](../docs/design/protocol.md), and is fetched again. Damage in the last segment begins the next one early, and its opening repeats the promises and staged entries from memory.

**The scrub** finds damage that nobody reads. It goes through the log from the newest segment to the oldest, at `scrub_bytes_per_s`. By default a pass over 40 GiB takes about three hours. It slows to a sixteenth for 5 s when a commit takes over 100 ms, or when the log is written faster than the scrub reads. `status` shows what it has found.

### Storage that cannot keep a log

A sync succeeds on tmpfs, and saves nothing. So unless [`allow_volatile_log`](../docs/reference/configuration.md) is set, the daemon refuses a `data_dir` on tmpfs, ramfs, hugetlbfs, a `zram` or `ram` device,
or an overlay that is volatile or writes to one of these. It cannot recognise memory under a loop device, a volume manager, a file server or a container's hidden upper layer.

### A log that vanishes

Writes and syncs go on succeeding after a file has been removed or moved. So after each commit, and about once a second, the daemon checks that its segment is still the file at its path.
If not, it exits 1 with "the log has vanished", and vouches for nothing that it wrote after the loss. This does not catch a segment that is overwritten in place.

### Retention

The log drops whole segments, oldest first, once it would exceed `retain_bytes`, `retain_age_s` or 11,200,000 entries. Some things outlast their segment:

- Each source's newest entry, the promises and the staged entries are carried into every new segment.
- A segment stays while it has the only copy of some current state or publish id. If state would hold up the next trim, the log takes no entries until that is saved.
- Entries that may be younger than [the least retention time](../docs/guide/rate-limits.md) are written again. Otherwise a node that catches up would push a quiet source's new entries out with a busy source's old ones.
- So are entries that have not [settled](../docs/design/quorum.md), up to a share for each source of at most 64 MiB.
- So are entries that a connected neighbour still lacks, up to an equal share for each source of 5/16 of the log, and 64 MiB.

An entry that is written again keeps its age. Near the limit, entries wait for the next segment once the last is full.

**The default limit,** 40 GiB, gives way to other files. The log takes 8 GiB, and the rest only as far as a fifth of the file system stays free.
Back-pressure and the least retention time count on those 8 GiB alone. Any other value is taken in full.

**A disk that is too small** lowers the limit, so that about a segment stays free. The log never goes below four segments, and never does this with `retain_bytes = 0`.
A start on a full disk deletes the oldest segments first, and [old large orders](../docs/guide/large-values.md) if that is too little. Give several daemons on one disk limits that add up, since each takes the free room for its own.

**Age** is measured by a monotonic clock. The time for which a node was down counts for at most an eighth of `retain_age_s`, so a wrong clock drops entries early by no more than that.
The clock is recorded as a segment begins, so a quiet log begins one in each such eighth until its entries have gone.
