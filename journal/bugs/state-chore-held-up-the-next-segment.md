# Saving large values of the state made slow nodes stand still, and skip

**Found by** a model that had not written the code, on real daemons.

**How it showed.** Three nodes had disks that took 2 s for each write, and logs of 32 MiB. Each skipped about 2,150 of 3,138 acknowledged values of 40 KB. The same bytes as orders lost nothing.

**Cause.** Such values have a file each, and one chore wrote 16 of them. Chores run one at a time, so the log could not prepare its next segment for half a minute. The node stood still, and publishers stopped waiting for it.

**Fix.** A chore of the state that has run for a second ends after the file that it is writing. The next one takes half as many files, and each that ends in time takes one more, so that few are written in vain. The same script then lost none of 1,304, in one run.

**Cost.** On such a disk the directory is synced for fewer files at a time.

**Test.** `CrawlingDisk` in `cluster/hung_disk`.
