# Entries that a stuck neighbour lacked outlived `retain_age_s`

**Found by** an independent test of overload.

**How it showed.** Beside a node with a hung disk, a node with logs of 8 MiB and a limit of 10 s still served messages that were 37 s old.

**Cause.** A log [writes what its neighbours lack again](stalled-stream-trimmed-by-a-busy-one.md), and the copy has the age of its new segment.

Unsettled entries and young ones are copied in the same way, and had the same fault.

**Fix.** The log notes when the entries that it copies were first written, and each opening trims those that have expired, whatever segment has them. Only to stop copying them would have left the last copy for a whole further age in a log that turns quiet.
The opening records those times in a seal, whose payload 0.2.0 passes over, so they outlast a restart.

**Cost.** A log that has a limit on age, and copies, adds up to about 16 such times for each source to an opening. A copy goes with the first opening after its time, and its bytes stay on the disk until its segment goes.

**Test.** `AgeOfCopies` in tests/log/unsettled_test.cc.
