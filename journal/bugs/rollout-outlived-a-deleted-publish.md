# A rollout of a new key outlived a publish that was deleted again

**How it showed.** A key without a value was published and deleted during its trial. The rollout exited 0, and the key had its value.

**Found by** an independent test of rollouts.

**Cause.** The rollout compares the key's seq with the one that it began with, and both were 0.

**Fix.** For such a key it also searches the log, at each renewal and just before it keeps the value. A pair that comes after that last search is concurrent with the keeping, and counts as before it.

A second independent test found that a gap in the log passed for no publish. Such a gap now fails the rollout.

**Cost.** While a new key is on trial, the command reads its topic's messages. The rollout fails if the controller's log turns over between two renewals.

**Test.** `test_a_publish_wins_though_it_is_deleted_before_the_canary_has_looked` and `test_even_if_the_log_has_lost_it` in `tests/cluster/test_held_value.py`.
