# A restart on a full disk cost a large order

**Found by** `ARestartOnAFullDiskCostsNoOrder`, which was known issue 132.

**How it showed.** A node that had restarted took the next large value up to 20 s late, and short logs had trimmed its message by then.

**Cause.** No value gives way for 20 s, and a start gave each of those all of that time anew.

**Fix.** A value's file says how long its readers have had it, in steps of 4 s. It still gets its time anew, but gives way after the rest of its first 20 s to a value whose message has come. Earlier releases ignore the figure.

**Cost.** Four more small writes for each value, without a sync.

**Test.** `MakingRoom.ARestartOnAFullDiskCostsNoOrder`.
