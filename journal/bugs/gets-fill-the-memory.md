# A controller stopped serving all its clients, with no fault

**How it showed.** 100 clients each published a 60 KB value and read it back. Within seconds the daemon answered nobody, until they hung up.

**Found by** an independent tester.

**Cause.** A Get kept a value that was not yet on disk, whatever the clients' shared memory held. Once that memory was full no request was looked at, so those values
were never released. A client that had once published was never evicted while it waited.

**Fix.** Such values are kept only within three quarters of that memory. A Get that finds no room notes the seq, and looks again when that is on disk.

**Cost.** Such a Get may wait for more than one commit.

**Test.** `Getters` in `tests/cluster/test_crowds.py`.
