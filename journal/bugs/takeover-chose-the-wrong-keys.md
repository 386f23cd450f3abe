# `take-over --accept-risk` chose older keys than it had to

**How it showed.** In two ways, each after a member had left the topic and another was revoked with a good seq.

- The member that had left was added again. The takeover copied an earlier owner, and not the revoked one's good keys.
- The revoked one was a deposed first owner, halfway through taking the topic back. The takeover copied its long-replaced values.

**Found by** an independent test of standbys.

**Cause.** Both came from [the guess that a withheld term record is only a renewal](renewed-term-hid-the-good-keys.md). It looked only at the members that were still out, and took any claim after a departure for a renewal.

**Fix.** Every departure in the manifest's history counts. And the guess is dropped if the withheld record itself says that its keys are no newer than the holder's. An attacker that writes this gains only the rule that holds where no member has left.

**Cost.** None.

**Test.** `AlsoIfTheMemberThatLeftHasComeBack` and `HalfATakeoverByADeposedOwnerDoesNotPassForOne` in `tests/standby/renewal_test.cc`.
