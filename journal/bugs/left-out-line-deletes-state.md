# A line that was left out of the inventory deleted a topic's keys

**How it showed.** Without its `state_topics` line, a controller's change was signed and pushed, and only a printed line said that keys would go.

**Found by** a review of what the promises had lost since 0cfc4eb.

**Cause.** The manifest took whatever the inventory lacked to be unwanted.

**Fix.** A topic that leaves only `state_topics`, or the last `standby_topics`, must be named in `drop_state_topics`. `state_topics = []`, which was refused, also asks for it. Retiring the topic from both lists, or removing its controller, still counts as asking.

**Cost.** One more line in that procedure.

**Test.** `test_a_line_that_is_left_out_deletes_no_keys` and `test_keys_are_deleted_when_that_is_asked_for` in `tests/cluster/test_inventory_slips.py`.
