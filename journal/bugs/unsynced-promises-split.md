# A compromised controller split the nodes through promises that were never synced

**How it showed.** Three neighbours with slow disks reported a promise in their Polls, and crashed before it was written. A fourth had already marked its disk complete below that
promise. After it was restored from a backup, one node delivered other bytes for a seq than 24 others.

**Found by** an independent tester, who attacked [the poll](old-disks-split.md) on real daemons, and wrote the fix.

**Cause.** A Poll reported the promise from memory, and its peers counted that as held.

**Fix.** An acceptor confirms no peer's Poll while its own promise is not on disk.

**Cost.** A confirmation can wait for one sync, so a peer whose disk hangs on a promise counts as dead. The model has no unsynced writes, so it does not cover this.

**Test.** `HeldEntry.GetsNoDiskMarkedCompleteByPromisesThatAreNotYetSynced`.
