# A successor's waiting order was taken for the attacker's

**Found by** a model that had not written the code, on real daemons with short logs.

**How it showed.** An order failed with the code 77 and never ran on one node. Its source had been revoked long before, the order had waited past retention, and the node's data folder had been emptied.

**Cause.** A fence is an index, and an order has a seq. Only the log told where the successor's seqs begin, and a reimaged node's log begins after the waiting order.

**Fix.** `apply` asks while orders are held too, and keeps the answer in its cursor. The first version kept it only for the latest fence, which another model defeated with a second revocation. That case has no test of its own.

**Test.** `test_a_successors_order_that_outlasts_the_log_and_a_reimage_is_not_taken_for_the_attackers`.
