# One new state value stopped all trimming, a small disk filled, and the daemon never started again

**How it showed.** Nine daemons had 64 MiB disks and `retain_bytes` of 48 MiB. One publisher sent as fast as back-pressure
allowed, and another sent a small value on a state topic twice a second. Within 2 s, two to four of the controller's
neighbours stopped with "No space left on device". Every later start failed in the same way.

**Found by** an independent tester.

**Cause.** A value was copied to its file only after a second or two, by the clock alone. Until then it held back every
trim, and nothing slowed the appends. At the next start the oldest segment still had the only copy, so nothing could be
deleted, and the value could be saved only once the log was open.

**Fix.** When the disk has room for less than three more segments and 18 MiB, and unsaved state holds back the next trim,
the log is congested for all sources, and the keeper's rounds take a millisecond in place of a second. The order of a round
is unchanged, so a value is still copied only once its entry is durable. A log with room to spare behaves as before.

A start on a full disk that can delete nothing now saves the values of the surplus segments, oldest first. When a file does
not fit, it deletes a surplus segment that has no unsaved value, no unsaved publish id and no source's newest entry. A
segment that had values is deleted only after their files and the directory are synced.

**Cost.** On a nearly full disk, appends pause while a value is saved. The tester's script carried 64 MB/s with the fix; the
tester measured 76 MB/s without any state, in another run on a shared machine. A start that dies between such a deletion and
its opening leaves no mark, so the next start reports the segment as missing. It held only history that was due to go.

**Test.** `FullDisk` and `SmallDisk` in `tests/state/full_disk_test.cc`. One of them cuts the power at every write of the start.

**A burst of state.** Another tester saw daemons stop in the same way when a log that its disk limited met a burst of state
larger than a segment. The values' files took the room that the log leaves free, and the log trimmed only when a segment was
full. Now the free space is measured after each chore that writes values. If the log is then over the limit that its disk
sets, it begins a segment at once, and further files wait until that one's trim is done. This costs history, which such a
disk has no room for, and a pause in saving. State that does not fit beside four segments still fills the disk.

A third tester found that those early segments could fill the disk themselves, at a controller's neighbour, because each opening repeats the staged entries. So a segment is now begun early only if its trim frees
more than three openings (`ItDoesNotBeginSegmentsThatTakeMoreRoomThanTheirTrimsFree`). The tester's case then held 5 times of 5, at about 10 MB/s. With 18 MB of state on a 32 MiB disk, daemons still died in one run of two.

**A trim without an opening.** The cause was that a trim needed a new segment, whose opening could cost more than it freed. So the running log now trims as a start on a full disk does: it leaves the mark `trimmed-N`, and deletes the segments.
It first writes again any source's newest entry that is in them. It waits until all that it had written by then is durable, since a value may be dispensable only through a successor that is still in memory,
and until the last opening is proven. A log that promises a least retention time keeps the old way, because only an opening has young entries rewritten. Such a log is large, or its sources are slow.
We first tried to keep the opening where a quiet source's newest entry was in the way, with a lower threshold. That still filled a disk of 26 MiB.

With 21 MB and with 24 MB of state on a 32 MiB disk, daemons died in the one run of each before, and in none of two runs of each after. The tests are the five from `ItMakesRoomForStateWithoutAnOpening` on,
one of which cuts the power at every write. No format has changed.

**Spares.** A tester found that `spare_bytes` took no notice of the disk. A start wrote spares until the disk was full, and failed, and a running daemon stopped for lack of room beside unused spares.
A start now writes only as many as the disk has room for, and all but one are deleted when other files need their room (`SparesGiveWayToState`, `AStartWritesNoMoreSparesThanItHasRoomFor`).

**A value in every segment.** A start then had no segment that it could delete. It now cuts off what follows a surplus segment's last unsaved value, saves that value in the room, and so works back to the segment's start.
A value that was staged needs the later record that decided it, so the cut spares that too. A start that dies meanwhile leaves a segment that the next one reports as damaged, and that held only history which was due to go. Two of the three tests cut the power at every write.

**Another writer.** The free room was measured only after the state's files had been written, so a disk that another writer had just filled stopped the daemon, though the log could have trimmed.
On a nearly full disk every other chore now only measures. The log and the large values are told what the files would leave, and make room first (`TheLogTrimsForStateWhenAnotherWriterHasJustFilledTheDisk`).
The next chore writes whatever came of that, since only saving the state may let the log trim. It costs such a disk a further turn for each 16 files.

**Still open.** Unsaved state, staged entries and their copy in an opening need up to 18 MiB. The log leaves that much free only if the disk has 41 MiB beside its state, since it shares a smaller room between that margin and history. So a disk with less can still fill.
A `KnownIssue` test shows it with 12 MB of state on 20 MiB. With 20 MB of state and segments of 128 KiB, and before [a full segment was closed](log-passes-retain-bytes.md), a real daemon stopped in 7 of 13 bursts on 40 MiB, and in none of 4 on 52 MiB.
To give the margin all of the room would leave so little history that a node which is a moment behind could not catch up, so we left it.
In none of those runs did the early trims give a prompt subscriber a gap.

Since [a node waits for room](../waiting-for-room.md), such a disk holds deliveries up and stops no daemon, and the start below succeeds.

If the disk has no free block, and every surplus segment *ends* with an unsaved value, a start has nothing that it may delete or cut, and fails. No value is lost. It takes
another writer on the disk, or a log that an older version left. Free a little room, and start again. History that is not yet due has unsaved values too, and a reserve file would have to be as large as the files of a whole segment's values.

We also let such a start delete the last spare, and cut a prepared segment down to its headers. In a log that had turned over, the start still failed with 5 to 13 unsaved values, as no spare was left: new segments use it up while the state holds back the trims that would yield another. So that change was dropped.
