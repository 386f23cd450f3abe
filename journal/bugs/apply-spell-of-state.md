# `apply` dropped waiting orders if their topic was made state and then ordered again

**How it showed.** Two orders waited behind a slow program. Their controller added the topic to `state_topics`, and then dropped it again. `apply` went on with later orders, and only said that it passed over dropped state.

**Found by** an independent tester.

**Cause.** The newest stamp says where dropped state ends, and not where it began. `apply` passed over everything up to that end.

**Fix.** A cursor that was following the topic in order goes by each such message's own stamp. Any other still passes over them all, since the state may have replaced those orders, and so it records the topic as ordered only from the drop on.

**Cost.** One more request for each such message.

**Test.** `test_orders_from_before_a_spell_of_state_go_only_to_a_cursor_that_was_following_them` in `tests/cluster/test_apply.py`.
