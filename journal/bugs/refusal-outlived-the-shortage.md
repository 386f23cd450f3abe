# Readers got gaps for "no room" after room had been made

**How it showed.** A disk was short of room while 14 large orders came. Five seconds after it had 16 GB free, a new subscriber got gaps for up to six of them, and `apply` advised `--accept-gaps`. The node fetched them moments later.

**Found by** a model that had not written the code.

**Cause.** A refusal stayed with its value until that value's own next try, and only four are tried at a time. Readers took it for the present state of the disk.

**Fix.** Whenever the disk grants room, every refusal of a missed value that would have fitted is forgotten. Those values then go in the order of their seqs again, and their readers wait.

**Cost.** If there is room for only some, a reader may wait for a try that fails, where it had its gap at once.

**Test.** `Refusal.EndsForAllValuesOnceTheDiskHasRoomForThem`.
