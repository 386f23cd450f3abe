# Clients on one controller took a retired source for its own

**How it showed.** After a source with a lower number was removed and the torus renumbered, `rollout`, `rollback` and the reconnecting publishers on the first running controller used the retired source. It was never released.

**Found by** an independent test of the fixes to renumbering.

**Cause.** Since [a renumbering keeps removed streams](renumbering-drops-removed-streams.md), they have that controller's node as their root. Clients take the first source in the status with their node.

**Fix.** The status lists the running source first. That also serves programs that were linked with 0.2.0.

**Cost.** None.

**Test.** `test_the_controller_that_roots_its_stream_still_rolls_back_its_own_keys` in `tests/cluster/test_retired_sources.py`.
