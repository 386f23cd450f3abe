# A returning node filled its disk with two copies of the state

**How it showed.** With 72 MiB of state on a disk of 128, a node that came back from past retention exited with a full disk, and did so at every start.

**Found by** an independent test of storage.

**Cause.** A replaced value's file went two rounds later, and no round ran while a fetched value waited to be written. A start kept the older of two files until nothing was lacking.

**Fix.** A file goes as soon as the entry that replaces it is durable, whatever else waits. A start removes replaced files before the log needs any room.

**Cost.** No format, and no further writes.

**Test.** `StateAfterAGap.ReplacedFilesGoBeforeTheirSuccessorsAreWritten` and `StateAtStart.ItRemovesTheFilesThatNewerOnesHaveReplaced`.
