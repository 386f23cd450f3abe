# An order that had yet to end counted as forgotten

**How it showed.** After about 4,600 later orders, `applied` said `forgotten` for an order that was still waiting. The job after it failed with 69, and the order then succeeded.

**Found by** a model that had not written the code, on real daemons.

**Cause.** The store kept the highest seq whose result it had dropped, and took every lower seq without a result for forgotten.

**Fix.** `apply` lists the orders that it holds, and only its word ends a wait. [When an order is pending](../when-an-order-is-pending.md) has the design.

**Cost.** A job whose named order is really forgotten or lost fails up to a second later, and only once no dead `apply` may still hold that order.

**Test.** `test_an_order_that_waits_is_not_forgotten_for_later_ones` in `tests/cluster/test_waits_across_restarts.py`, `RandomOrders` in `tests/results/order_status_test.cc`, and the simulator's apply storm.
