# An order ran on the old table, while two controllers contested the new one

**How it showed.** Two controllers had each published a key, so `apply` handed neither value over. The next order of one of them ran all the same. `check` said OK, and `applied` had no failure for the table.

**Found by** a model that had not written the code, on release 0.4.0.

**Cause.** A contested value stops holding orders up, as a failed one does. But it was reported only on standard error.

**Fix.** A contested value now counts as failed in every respect. `apply` reports it with the exit code 78 and the names of the sources, so `check` warns and an order with `--after` does not run. A value that this process has already handed over keeps its success.
We did not make orders wait for the contest to end, because any second keeper of a topic could then stop the first one's orders on every node.

**Cost.** While a key moves from one controller to another, the new value shows as failed until the old one is deleted.

**Test.** `test_a_value_that_a_rival_holds_back_has_failed_and_shows_in_the_health` in `tests/cluster/test_apply_reports.py`.
