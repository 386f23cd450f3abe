# `take-over --accept-risk` chose older keys than it had to

**How it showed.** In three ways, each after a member was revoked with a good seq.

- A standby had died during a takeover, and the owner had taken the topic back. The takeover copied an earlier owner, and 200 of 201 good keys were gone.
- Another member had left, and was added again. The takeover copied an earlier owner, and not the revoked one's good keys.
- The revoked one was a deposed first owner, halfway through taking the topic back from an owner that had left. The takeover copied its long-replaced values.

**Found by** an independent test of standbys.

**Cause.** All came from [the guess that a withheld term record is only a renewal](renewed-term-hid-the-good-keys.md). It looked only at the members that were still out, and took any claim after a departure for a renewal.

**Fix.** Every departure in the manifest's history counts, and so does another member's claim above the holder's term. And the guess is dropped if the withheld record itself says that its keys are no newer than the holder's. An attacker that writes this gains only the rule that holds where no member has left.

**Cost.** None.

**Test.** `AlsoIfTheMemberThatLeftHasComeBack`, `AlsoIfTheOwnerHasOutbidAnUnfinishedTakeover` and `HalfATakeoverByADeposedOwnerDoesNotPassForOne` in `tests/standby/renewal_test.cc`.
