# A cornered node that was paused every few seconds never asked to leap

**How it showed.** In a scripted test a node that no majority could serve ran for a second at a time, between pauses. It stayed `catching-up`, so `skip-gap` had nothing to consent to.

**Found by** a review.

**Cause.** A node counts as [cornered](../../docs/design/protocol.md#gaps-gap_policy) after 3.5 s without a majority. That wait began anew after each pause, since the votes might be waiting in its sockets.

**Fix.** The times for which it has run now add up. After each pause at least 300 ms of the wait remain, in which it reads its sockets. What a leap needs, and what it may give up, is unchanged.

**Cost.** None. A node that never runs for 300 ms at a time still does not ask.

**Test.** `Cornered.TheTimesBetweenPausesAddUp` in `tests/sim/gap_test.cc`.
