# With a slow state topic, `apply` let retention overtake its ordered topic

**How it showed.** One `apply` took `launch` and `routes`. While it handed over 50 routing tables under traffic on a third topic, it fell behind the log and exited with a gap, though not one order was waiting.

**Found by** a review.

**Cause.** It read at most 1,024 notices between two keys, however many messages had come while the program ran.

**Fix.** After each key it reads the log up to the end that the node then has, and only then takes the next key. The state does not wait for more than 1,024 orders, as before, nor for
a subscription that has brought nothing of that backlog for 100 ms.

**Cost.** One more status for each key, where there is also an ordered topic. A single run of the program that lasts longer than retention still ends in a gap.

**Test.** `test_a_slow_state_topic_does_not_let_retention_overtake_an_ordered_one` in `tests/cluster/test_apply.py`.
