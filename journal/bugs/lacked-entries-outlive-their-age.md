# Entries that a stuck neighbour lacks outlive `retain_age_s`

This is not fixed.

**Found by** an independent test of overload.

**How it showed.** Beside a node with a hung disk, a node with logs of 8 MiB and a limit of 10 s still served messages that were 37 s old.

**Cause.** By reading, a log [writes what its neighbours lack again](stalled-stream-trimmed-by-a-busy-one.md), and the copy has the age of its new segment.

**Fix.** None yet. That change stays, since without it a connected node lost messages.

**Test.** None.
