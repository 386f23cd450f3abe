# Two ways to commit

**The problem.** A commit was blocking or asynchronous, and either ran on the loop or on a worker. Two running means chose among those four, and a third loop spaced the commits.

The figures are single runs of commit 134de7e, [made like these](cost-of-a-turn.md). For *its own disk,* one relay's log was on the VM's disk and all others on tmpfs. CPU is in thousandths of a core.

| | CPU | wake-ups a second | p50 / p99, ms |
|---|--:|--:|---|
| tmpfs at the peak: the loop blocks | 346, 343 | 882, 861 | 10.7, 11.5 / 20.6 |
| ... asynchronous | 353 | 862 | 11.7 / 22.3 |
| ... blocking, and the loop goes to the other thread | 388 | 1,776 | 15.1 / 30.1 |
| its own disk at the peak: asynchronous | 406 | 1,758 | 7.3 / 10.1 |
| ... blocking, and the loop goes to the other thread | 505 | 3,804 | 7.5 / 10.6 |
| ... 0cfc4eb, asynchronous | 345 | 1,310 | 8.5 / 11.7 |
| its own disk, and the log still grows: blocking | 552 | 4,933 | 7.3 / 10.4 |
| ... 0cfc4eb, on its worker | 422 | 4,215 | 8.3 / 11.5 |
| 27 logs on one disk, 1,000 a second: asynchronous | 252 | 1,440 | 8.2 / 11.5 |
| ... blocking | 336 | 3,362 | 9.4 / 15.0 |
| ... 0cfc4eb, with spaced commits | 236 | 1,354 | 8.9 / 12.5 |

0cfc4eb also takes fewer turns, which explains part of its lower CPU.

**What stays.** The asynchronous write saves a fifth where a node has its own disk. The blocking write is needed anyway, for file systems without direct I/O. The standby is needed because even a submission can hang.
It can also do the worker's job: for a write that is known to block, it takes the loop at once. So the worker went. So did the spacing, since p99 on a shared disk was no worse without it.

**A wrong guess.** We thought that passing the loop on would cost what waking a worker does. It costs more: blocking adds 36% to the asynchronous case, where the worker added 22%. And a log that is still growing,
as every new one is, blocked at each commit, because Linux makes a write that lengthens a file synchronous. So such a log now sets 8 MiB aside with `fallocate`, and the commits into that room are asynchronous.
A test counts them. We did not time that on a quiet machine. A file system without `fallocate` or direct I/O pays the higher price.

**Subscribers** used to get an entry in the turn after its commit, up to a rest later. They now get it when the commit ends. The lab's latency ends at the disk, so it does not show this.
The standby's alarm used to wake its thread 6 ms after every lone commit, and is now turned off after one.
