# A plain restart of a controller left a neighbour saying that it ran twice

**How it showed.** A neighbour was catching up, and was paused or cut off while its controller restarted. It then said that the controller may be running twice, until its own restart. `check` was CRITICAL, and the runbook said to revoke the controller.

**Found by** an independent tester.

**Cause.** The neighbour still had the dead run's `Lead`, and took the new run's promise over from its peers. It refused that `Lead`, rightly, and took it for a sign of life.

**Fix.** It raises the alarm only if that connection answers a ping which was sent after the refusal.

**Cost.** The alarm about a true twin comes one round trip later.

**Test.** `Zombie.ThatHasDiedRaisesNoAlarm` in `tests/sim/zombie_test.cc`.
