# A job ran on the table before its own

**How it showed.** An owner that was cut off sent a table, which was answered *unknown*, and a job that named it. A standby took over with the table before. Once the cut had healed, the job ran on that one.

**Found by** a model that had not written the code, on real daemons.

**Cause.** The lineage says from which seq on an earlier owner's values have come down, but not up to which. So a write that came after the copy counted as copied.

**Fix.** A copy keeps the time at which its original was published. If that is before the named message's, the job fails with 69.

**Cost.** If a topic has changed hands twice, and the second owner's clock was behind the first's by more than the time between their two writes, a job that names the first fails needlessly.

**Still open.** If the late write made a new key, the new owner's lack of it passes for a deletion, and the job runs. A late deletion, or a second write in the same millisecond, is not always told either. An exact rule needs the take-over to record the donor's last seq, which is a new format. Until then, name only seqs that were acknowledged.

**Test.** `tests/cluster/test_late_table.py`, where `test_nor_does_the_absence_of_a_new_key` is expected to fail.
