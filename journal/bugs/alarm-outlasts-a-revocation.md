# After a revocation, a neighbour raised an alarm about the revoked key

**How it showed.** A neighbour was locked on the losing one of two values. It restarted with the fence, decided the true entry, and said that the controller had sent two values. `check` stayed CRITICAL, and the runbook said to revoke the clean controller.

**Found by** a review, in a run of the independent check.

**Cause.** The alarm did not look at whose key had signed the entry.

**Fix.** Two values of a revoked generation raise no alarm.

**Cost.** None.

**Test.** `CompromisedController.LeavesNoAlarmAtAnAcceptorThatCatchesUpAfterItsRevocation` in `tests/sim/compromised_controller_test.cc`.
