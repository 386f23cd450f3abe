# History that had left the page cache was served at one entry in many seconds

**How it showed.** A subscriber read 300 messages in 0.1 s. After the scrub had dropped them from the cache it got 1 in 20 s, and a reimaged neighbour got 8 in 30 s. That took a
preloaded library which gives `RWF_NOWAIT` the meaning that it has in Debian 12's kernel, where it starts no read.

**Found by** an independent tester.

**Cause.** The reader asked the disk for each chunk only once, and then only looked whether it had come. It also asked for nothing new until the last byte that it had asked for
was in the cache, so one evicted or unreadable page stopped the reading ahead in all files.

**Fix.** A miss asks again when the disk has no request outstanding. The byte that the reader waits for is asked for again too, and is forgotten when a read is let through.

**Cost.** One more system call for each miss.

**Test.** `PageCacheTest` in `tests/log/store_test.cc`. It has not been run on a real Linux 6.1.
