# A start on a full disk never ended beside an old large order

**Found by** a new unit test, while [the loss of young orders](low-disks-deleted-a-new-large-order.md) was being fixed. No release had this bug.

**How it showed.** The store said that it had deleted an old order to make room, but still had it. The start asks again for as long as it gets that answer.

**Cause.** Until the log is open, the store keeps every file that no message names, since its message may yet be read. That also kept the file which it had just evicted. The only test had a young order, which took another path.

**Fix.** The start deletes the file itself.

**Cost.** None.

**Test.** `LowDisk.AStartDeletesOnlyOrdersWhoseReadersHaveHadTheirTime`, and tests/cluster/test_value_room.py.
