# `apply` dropped waiting orders in silence when their topic became state

**How it showed.** Two orders were published while `apply` was stopped. Their controller then added the topic to `state_topics`. `apply` handed over the state, and never those orders.

**Found by** a review.

**Cause.** `apply` judged a whole stream by its newest stamp. State is kept only from the restart that adds the topic, so the earlier messages were in neither.

**Fix.** The cursor records which topics it has been following in order. If such a topic has become state, `apply` goes on in order up to the first entry that keeps it,
and hands over the state only after that, so that no old order follows a newer value. It asks for each such message's own stamp, since the topic may have been state for a while
in between. A cursor that never followed the topic in order still gets only the state.

A tester found three holes in the first version. A controller that had yet to begin was recorded as ordered, so a later gap stopped a topic that had always been state.
The cursor of an earlier release recorded no topic, and so still lost such orders, at first of all sources and then of those that it did not list. And a new stream went unnoticed if its topic had become state.

**Cost.** One more request for each such order. The state waits for them, and a gap among them stops `apply` as on any ordered topic.
The cursor of an earlier release may so need one run with `--accept-gaps`, and without `--count 0`, even if it only ever followed state.

**Test.** `test_orders_that_wait_are_handed_over_although_their_topic_has_become_state` and the five tests after it in `tests/cluster/test_apply.py`.

**Two more holes,** found by an independent tester. The cursor recorded a topic as ordered only for the controllers that could publish it at the time. So if another one was given the topic, or was added,
sent orders and made it state, all while `apply` was stopped, those orders were skipped in silence. The cursor now records the topic for every source, and for those that it has yet to meet.
The cost is that a gap before the topic became state stops `apply` for such a controller too.

And a new cursor that stopped at a gap before its first message could still record the topic as ordered. That happened while a new state topic was being rolled out, and every later start then stopped at the same gap.
Such a cursor now records nothing for that source. The tests are the two `test_it_loses_no_order_of_a_controller_that_…` and `test_a_start_that_failed_at_a_gap_does_not_stop_the_topic_once_it_is_state`.

**A retirement hid waiting orders too,** as another tester found, if the topic was state on another controller or had once been state on this one. A cursor that was following the topic in order now goes on to the end
of that controller's stream, and passes over only what was sent as state. For that, `status` lists each source's `retired_topics`. The tests are the two `test_orders_that_wait_are_handed_over_although_their_topic_…` that retire it.

**That let a running `apply` install an old order over newer state,** as an independent tester found. State waited for the last orders only until it had first been free to go, which a running `apply` had long been.
So with a backlog of more than one batch of notices, another controller's value came first and the old order after it. The same happened if the first controller made the topic state.
State now waits whenever a source has last orders. And since a value may have been handed over before the node knew of the change, each last order makes its key's value due again.
The cost is that after such a change the topic's state waits as it does at a start, until the node has caught up with each of its controllers.
The tests are the two `test_a_running_apply_puts_the_orders_of_…` and `test_state_that_was_handed_over_before_a_last_order_is_handed_over_again`.

**A node that learned of a retirement before its controller did** lost orders too, as the same tester found. `apply` took the node's config for proof that the controller had stopped, and skipped in silence what that one acknowledged afterwards.
A cursor that has been following the topic now takes orders for as long as the node does, which is up to the retirement's `last_seq`. State waits only for those that the node already had, and a later one makes its key's value due again.
The cost is that a gap in that source stops such a cursor until it has passed `last_seq`, as on any ordered topic. The test is `test_it_loses_no_order_if_its_node_knows_of_a_retirement_before_the_controller_does`.

**An order that `apply` had read before the change** still ended over newer state, as an independent check found, since no plan ever counted it among the last orders. `apply` now remembers each key with a value that an order has overwritten,
and hands that value over again when the order's controller retires the topic or makes it state. The cost is one more run of the program for such a key. The test is `test_state_that_an_order_has_overwritten_is_handed_over_again_when_the_orders_end`.
