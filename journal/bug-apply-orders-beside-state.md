# `apply` skipped in silence the orders of a controller that was given a state topic while it was stopped

**How it showed.** A topic was state on one controller, and `apply` was stopped. A second controller was given the topic, or was added, and sent two orders. Then it made the topic state, or retired it.
The next `apply` handed over the state, never the orders, and said nothing. One that had kept running would have handed them over.

**Found by** a review, and then shown on real daemons.

**Cause.** The cursor looks for last orders only where it has recorded that it follows a topic in order. It recorded that for a controller without the right to the topic only while no other kept it as state.

**Fix.** The cursor now also records which controllers are *barred* from such a topic, and counts those that it has yet to meet. If one of them turns out to have the topic, or to have retired it,
`apply` hands over what it sent as orders after the cursor, and then the state. A gap there is reported, and does not stop `apply`, since a state topic is promised to need no log.

**Cost.** At that one change the topic's state waits until `apply` has read that controller's stream from the cursor on. The cursor has one more field, `barred`, which an earlier release ignores.
A cursor of an earlier release gets it at its first use.

**Test.** `test_it_loses_no_order_of_a_controller_that_got_a_state_topic_while_it_was_stopped` and the three tests after it in `tests/cluster/test_apply.py`.
