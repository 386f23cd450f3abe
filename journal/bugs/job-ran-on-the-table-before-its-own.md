# A job ran on the table before its own

**How it showed.** An owner that was cut off sent a table, which was answered *unknown*, and a job that named it. A standby took over with the table before. Once the cut had healed, the job ran on that one.

**Found by** a model that had not written the code, on real daemons.

**Cause.** The lineage says from which seq on an earlier owner's values have come down, but not up to which. So a write that came after the copy counted as copied.

**Fix.** A copy keeps the time at which its original was published. If that is before the named message's, the job fails with 69.

**Cost.** If a topic has changed hands twice, and the second owner's clock was behind the first's by more than the time between their two writes, a job that names the first fails needlessly.

**The times did not tell every case.** If the late write made a new key, the new owner's lack of it passed for a deletion, and the job ran. Nor did they tell a late deletion, or a second write in the same millisecond. A term's record now lists, for each other member, the seq after which its takeover has seen nothing. Later terms carry the list on, and a member closes its range when it begins a term again. A job that names a seq in such a range fails, unless the owner has since written that key. It is an extension that release 0.4.0 passes over, so the times remain for the terms that it began.

The list has up to 256 ranges of 20 bytes. Past that the oldest are joined, so a job that names a value from over a hundred takeovers ago may fail needlessly.

**Tests.** `tests/cluster/test_late_table.py`, and `LaterTermsKnowWhichWritesCameTooLate` in `tests/standby`.
