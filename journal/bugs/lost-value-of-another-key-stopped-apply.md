# The lost value of an order for another key stopped `apply --key`

**How it showed.** Once the node had dropped a large order's value, an `apply` that does not take that order's key exited for a gap.

**Found by** a model that had not written the code, on real daemons.

**Cause.** The subscription looked for the value before `apply` had seen the key.

**Fix.** It sends such an order without its data.

**Test.** `test_the_lost_value_of_an_order_for_another_key_stops_nothing` in `tests/cluster/test_order_starts.py`.
