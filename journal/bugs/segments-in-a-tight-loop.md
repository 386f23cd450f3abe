# The log began new segments without a pause while unsaved state held an old one back

**How it showed.** In a test, 100 turns made 50 segments, with nothing written.

**Found by** a review.

**Cause.** An expired segment called for a new one, since the log trims as a segment begins. It went on calling if it could not be trimmed.

**Fix.** It calls for one only once no unsaved state holds it back.

**Cost.** None.

**Test.** `RetentionTest.UnsavedStateThatHoldsAnOldSegmentBackDoesNotHaveNewOnesBegun`.
