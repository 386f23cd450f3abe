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
