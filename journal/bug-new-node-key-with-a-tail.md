# Restarted neighbours waited without saying why, after their controller's node key had been replaced in mid-send

**How it showed.** Two neighbours held an entry that the old key had countersigned. The other four restarted with only the new key, could not take it over, and stayed `catching-up`.

**Found by** an independent tester, who attacked [the poll](bug-old-disks-lose-a-publish.md).

**Cause.** A neighbour inherits only what the controller's node key has countersigned. Otherwise two liars with a stolen signing key could lock it on a forgery.

**Fix.** The wait stays, since it is what keeps such a forgery out. `status` now names the cause and both ways on: list the old key for one start, or force the neighbours that kept their disks. The runbook says the same.

**Cost.** That case needs an operator.

**Test.** `HeldEntry.IsNotTakenOverWithoutTheControllersCountersignature`.
