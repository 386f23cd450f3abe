# A busy log passed `retain_bytes`

**How it showed.** Under pipelined state publishes, a log of 12 MiB reached 27.0 and 30.1.

**Found by** an independent check of a record of clients.

**Cause.** A trim waits until the state in its segments is saved. The writers were held back meanwhile only if the disk was nearly full.

**Fix.** They now wait whenever state holds up a trim, and the state is saved at once. The same load then reached 14.3 MiB, in one run.

**Cost.** Deliveries pause while the state is saved, if the whole log turns over within a few seconds.

**Large commits.** A commit may have 3 MiB, and a segment took commits until the next was prepared. So small segments overran, and to trim one could also take most of the history that back-pressure counts on.
Now a full segment takes no more entries if the log is near its limit, or the segment has an eighth of it. They wait for the next, which is begun at once. The room for that one and for a spare is counted by the largest segment that the log has.

The tester's load still reached 15.4 MiB with the first of those rules alone, since a controller's neighbours repeat their staged entries in each opening. So a controller with a small log now has at most a sixteenth of its history uncommitted. Two runs then reached 11.8 and 12.1 MiB.

That costs a wait of a few syncs where the next segment is late. A `retain_bytes` below 103 MiB also limits what one round of commits can carry, to 480 KiB at 12 MiB.
Nine daemons with logs of 16 MiB took a flood at 35 MB/s, against 44 before, in one run each on shared cores. The later build also waited for each order to settle, so that is not the cost of this change alone.

**Still open.** A segment may always take 512 KiB, and one and a half times its opening. Otherwise every few entries would wait for several syncs. So a log of under 16 MiB may still pass its limit.

We tried lowering that 512 KiB to an eighth of the limit. The test's log of 1 MiB then kept its limit. That was not merged: it does nothing about the staged entries in each opening, it makes a log of under 4 MiB wait for a new segment as often as every second large entry, and it was not run through the simulator or the fault tests, which have such logs.

**Test.** `SmallDisk.UnsavedStateDoesNotTakeALogPastItsLimit` and `LargeCommits.DoNotTakeALogPastItsLimit`. `LargeCommits.KnownIssueOfATinyLog` is expected to fail.
