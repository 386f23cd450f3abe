# `apply --source` skipped another controller's waiting orders when their topic became state

**How it showed.** `apply --source 0` followed an ordered topic, and was stopped. Source 4 sent two orders, and then source 4, source 0 or both made the topic state. The next `apply` never handed over those orders, and said nothing.

**Found by** a review.

**Cause.** `--source` set the other controllers aside before the plan looked for orders that were waiting.

**Fix.** The plan looks for them first. If the other controller has made the topic state, its orders end there. If only the chosen one has, nothing says which of the other's orders came before that,
so they end with what the node has when `apply` first finds it `ready` on that source. The chosen controller's state is handed over after them, so that it has the last word.

**Cost.** At that one change, the state waits until the node has caught up with the other controllers whose orders the cursor was following. Orders that were sent after the change, and before `apply` saw it, are handed over too.

**Test.** `test_with_a_source_it_loses_no_order_…` and `test_with_a_source_the_orders_of_another_come_before_the_state` in `tests/cluster/test_apply.py`.
