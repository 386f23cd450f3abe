# One flipped bit in a controller's old history stopped its stream

**How it showed.** A controller was publishing beside two dead neighbours, until a subscriber read that bit. It then said `recovering` for good.

**Found by** an independent tester.

**Cause.** To repair its log the daemon opened everything again. So the controller began a new recovery, which needs five neighbours.

**Fix.** [Repair in place](../repair-in-place.md) leaves the protocol running.

**Cost.** None of its own.

**Test.** `RotAtAController` in `tests/cluster/test_old_damage.py`.
