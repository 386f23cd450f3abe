# `flush()` raised a later message's failure

**How it showed.** A Python program sent an order, and then one that was too long. `flush()` raised the second's Refused, and forgot the first's Unknown, though that order was delivered.

**Found by** an independent test that checked its record of clients' requests against every promise.

**Cause.** Failures were kept in the order in which they became known, and a message that is too long fails before it is sent.

**Fix.** `flush()` raises the failure of the message that was sent first.

**Test.** `test_flush_raises_the_failure_of_the_first_message_and_not_the_soonest`, in `tests/cluster/test_unsettled_orders.py`.
