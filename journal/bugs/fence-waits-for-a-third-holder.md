# A fence waits for an operator after the neighbours of a compromised controller have restarted

This is not fixed. No node delivers anything void, and the controller stays stopped.

**How it showed.** Storms left three restarted neighbours locked on each of two rival entries, and [no fence could be proven](../fence-agreement.md#the-neighbours-word-in-place-of-the-timers).
Only syncing each vote before it is sent would avoid that. Reading the rule then showed a second case, which could be avoided.

**Cause.** Two restarted neighbours are locked on an entry that the others cannot take over, for instance since it has no countersignature. If the sixth is silent, that entry may have had a certificate, so the fence must cover it.
But a fence takes three holders, or two liars could invent one. And a neighbour that has not caught up fetches nothing for the fence.

**Fix.** None. The plan was for such a neighbour to fetch the entry for the fence. In the simulator that proved needless for a countersigned entry: the fence came within 10 s, whether the holders were opposite or not, and whether the others had promised a later run or not.

Without a countersignature it would be unsafe, because the others cannot tell these two cases apart:

| the two holders | the silent one | the fence |
|---|---|---|
| are honest, and the controller is compromised | holds it too, and a fourth lies | must cover the entry, which a node may have delivered |
| lie, and have stolen only the signing key | is honest and slow | must leave it out, or that key alone has forged an order |

Each has two faults. What would help is to check every countersignature before staging, which puts one more signature check on each neighbour before each vote. We did not, since the same attacker could still lock three neighbours on each of two countersigned rivals.

**Cost.** Later changes of the manifest wait. Bring the silent neighbour back, run `force-fence`, or [set the fence in a stop](no-stop-while-a-fence-waits.md).

**Test.** `KnownIssueOfAFenceWithTwoHolders` in `tests/keys/revocation_test.cc` is expected to fail.
