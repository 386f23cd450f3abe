# Programs that did not test `is_withheld` still acted on an attacker's state

**How it showed.** After a revocation, a subscriber that was written for 0.2.0 got the withheld values like any others.

**Found by** a review of [the fix that added that flag](subscribers-got-withheld-state.md).

**Cause.** The daemon only marked those messages, and left the rest to each program.

**Fix.** The daemon sends a gap in place of each, with the reason. That protects old libraries too, and the `rollback` of 0.2.0.
A gap is what tells a program to `get` its keys again. If the message were left out in silence, a program would take the value before it for the newest.

Until the fence, no node knows whether the good seq holds. A gap would then cost the subscriber good values, so it waits.
A subscription can still ask for the withheld messages, as it can for deletions. `apply` gets them without their data, as before, and reads the table.

**Cost.** One extension of Subscribe, which a daemon of 0.2.0 refuses. While a fence waits, so do that source's later orders, for a subscriber that is behind on its state.

**Test.** `test_a_subscriber_that_has_not_asked_for_withheld_changes_gets_gaps_in_their_place` in `tests/cluster/test_deletions_after_a_fence.py`, and `test_a_subscriber_gets_its_good_state_only_once_the_fence_has_come` in `tests/cluster/test_fence.py`.
