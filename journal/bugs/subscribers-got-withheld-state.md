# Subscribers got a revoked controller's withheld values as plain state

**How it showed.** After a revocation, `get` refused the attacker's value, but a subscriber that read the log got it like any other. `subscribe --jsonl | publish --jsonl` put it back into force.

**Found by** a review of [the same mistake in `rollback`](rollback-restored-a-withheld-value.md).

**Cause.** The daemon marked such a delivery, but no library passed the mark on.

**Fix.** A delivery has `is_withheld`. `subscribe` marks the JSON line, and prints no data in text. `publish --jsonl` refuses a marked line.

To leave the messages out, or to make them a gap, would also protect programs that do not look. But a subscription is promised every message of its topics, and a gap only where messages are gone. Subscribers on different nodes would also disagree, by whether they had read before the revocation.

**Cost.** One flag in the client protocol. A program has to test it, so `rollback` of 0.2.0 could still restore such a value. [A later fix](withheld-state-came-by-default.md) made the gap the default after all.

**Test.** `test_subscribers_are_told_which_changes_are_withheld_and_cannot_replay_them` in `tests/cluster/test_deletions_after_a_fence.py`.
