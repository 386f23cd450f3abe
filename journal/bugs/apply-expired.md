# `apply` handed over an order that had expired while its node was paused

**How it showed.** An order was handed over 4 s after its expiry, when the daemon had been paused for 8 s.

**Found by** an independent tester.

**Cause.** `apply` judged the expiry, and then fetched the data, which can wait.

**Fix.** It judges the expiry after the last fetch, on ordered topics and on state topics.

**Cost.** None.

**Test.** `test_a_message_that_expires_while_its_node_is_paused_is_passed_over` in `tests/cluster/test_apply.py`.
