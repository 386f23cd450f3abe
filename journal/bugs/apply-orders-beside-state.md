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

**Three holes,** found by an independent tester. Orders were still skipped if the controller got back a topic that it had retired, or dropped the topic's state, and then made it state. And a cursor that had begun after a drop was handed
replaced orders from before it, once the topic was state again. The cursor now records, as `no_orders_at`, where such a topic last had no orders for it, and looks for orders only after that place when the topic is kept from a later entry.
So it also looks after a revocation, and may report that gap. The tests are the two `test_a_cursor_that_…_state_again`.

**A drop and then a retirement.** A cursor that last saw a topic as state missed the orders in between, and said nothing. It was made to look through the log when the stamp first calls the topic retired, and reports a gap there.
That topic's state waits meanwhile. The test is `test_a_cursor_that_followed_state_gets_the_orders_between_a_drop_and_a_retirement`.

**Two drops.** A cursor that last saw a topic as state passed over the orders between two drops. It now keeps its `no_orders_at` until it has passed the last drop, and hands over what follows that place and is not stamped as state.
That costs one look at the log for each dropped message. The test is `test_a_cursor_that_followed_state_gets_the_orders_between_two_drops`.

**Two retirements.** A cursor that last saw a topic retired missed its orders, and said nothing, if the topic was given back and retired again before its next use. The newest stamp is the same after both retirements,
so only the log can tell. `apply` now reads the log for a retired topic's orders until the cursor has passed the `last_seq` in the node's config, and hands over what follows `no_orders_at` and is not stamped as state.
This replaces the single look above, and also covers a topic that was state only on another controller. A cursor that follows the topic in order goes on doing so while the node's config has yet to retire it.

Until the node's config has that `last_seq`, and again once the topic has been deleted from it while the stamp still names it, this has a cost. At each start the topic's state waits until `apply` has read that controller's stream
from the cursor on, and every gap in that stream is reported. Keys then take turns with the log, as beside an ordered topic. The tests are the two `test_…_between_two_retirements…`.

**A cursor of an earlier release** has no `no_orders_at`, and so missed all such orders that were sent before its first use by this one. A review found it.
Its own position now stands in for that place. The test is `test_so_does_a_cursor_of_an_earlier_release`.
An independent tester showed that this handed replaced orders to a cursor that lagged for another topic's sake. So the place moves on to the end of the cursor's anchor, once the node has shown that entry. The next test shows that.

**Old orders came back.** An independent tester showed two ways in which that look at the log handed over a retired topic's orders from before it was state, and so installed a key that had been withdrawn.
A new cursor on a node that was catching up took its `no_orders_at` in the middle of the stream's history. It now takes its first one only once the node is `ready` on that source.
So a cursor that has never seen a source `ready` does not look back in its stream. And a cursor whose entry lay in a gap, as after a restore from an old backup, began again at seq 1, where the log still had those orders.
It now begins again only in a stream that is shown to be another. The tests are `test_a_cursor_that_began_while_the_node_was_behind_…` and the one after it.
