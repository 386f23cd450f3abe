# A fence waits for an operator after the neighbours of a compromised controller have restarted

This is not fixed. No node delivers anything void, and the controller stays stopped.

**How it showed.** Storms left three restarted neighbours locked on each of two rival entries, and [no fence could be proven](../fence-agreement.md#the-neighbours-word-in-place-of-the-timers).
Only syncing each vote before it is sent would avoid that. Reading the rule then showed a second case, which could be avoided.

**Cause.** Two restarted neighbours are locked on an entry that the others cannot take over, for instance since it has no countersignature. If the sixth is silent, that entry may have had a certificate, so the fence must cover it.
But a fence takes three holders, or two liars could invent one. And a neighbour that has not caught up fetches nothing for the fence.

**Fix.** None. Such a neighbour could fetch the entry without taking a lock on it. That needs a place on disk beside the staged chain, since it may be locked on a rival.

**Cost.** Later changes of the manifest wait. Bring the silent neighbour back, run `force-fence`, or [set the fence in a stop](no-stop-while-a-fence-waits.md).

**Test.** `KnownIssueOfAFenceWithTwoHolders` in `tests/keys/revocation_test.cc` is expected to fail.
