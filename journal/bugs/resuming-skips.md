# The documented way to resume a subscription skipped messages, with no gap

**How it showed.** A subscriber that had begun "from now" reconnected `after` the last seqs that it had seen. It missed what another controller had sent meanwhile.

**Found by** an independent tester.

**Cause.** It had no seq for a controller that it had not heard yet, so that source began "from now" again.

**Fix.** The daemon's answer to [Follow](gap-of-a-quiet-controller.md) says where each source begins, and both libraries keep that list up to date:
`Subscriber::resumption()` in C++, and `Subscriber.after` in Python. A source that is not in the list is newer than the subscription, so it is resumed from its start.

**Cost.** Twelve bytes for each source in that answer.

**Test.** `Resuming` in `tests/cluster/test_subscriptions.py`, for both libraries.
