# A rise of the level whose push was cut short blocked every other change

**How it showed.** If nine of 16 sentinels had chosen the rise, not even a revocation could be pushed.

**Found by** an independent test of [rolling upgrades](../rolling-upgrades.md).

**Cause.** A choice could be withdrawn only through doubt, which needs eight sentinels that do not name it.

**Fix.** A chooser of a lapsed rise says in its ballot that it has never voted, and turns to another change once a quorum have said so. [The manual](../../docs/guide/manifest.md) has the argument. A rise that has more votes than liars could give does not lapse, since it could else be neither finished nor given up.

Two simpler rules failed on paper. If every chooser of a rival counted as a witness, wiped voters could drift to it, and two drafts could be certified. A promise never to vote would leave both changes stuck when only some had made it. Taking the rise out of the vote would change how 0.2.0 learns that it is too old.

The first version marked doubt by a byte in the ballot's file, and only for a rise, so that 0.2.0 could read all other ballots. A restarted chooser of any other change had then to assume the worst. An independent test of upgrades showed that this blocked the change again.
The file `sure-choice` now names every choice that was made without doubt, and the ballot's file is as in 0.2.0. Simply trusting a choice that is no rise failed on paper: five voters can be wiped and drift to the rival, and their votes then complete a certificate that a liar keeps.

**Cost.** Two marks in the ballot's vote, which 0.2.0 takes for false votes, and one more small file that is synced with each ballot. If more than five sentinels are away, were wiped after choosing, or went back to 0.2.0, only the rise can still be pushed. The argument has been checked in scripted simulations, and not in the model.

**Test.** `tests/levels/interrupted_rise_test.cc`, whose case for nine choosers was expected to fail.
