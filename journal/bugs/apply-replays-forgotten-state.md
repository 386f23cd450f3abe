# `apply` took a forgotten controller's old state for orders

**How it showed.** A node's log still had the values of a controller that was no longer in its config, as after a restore from a backup. `apply` handed over all of them, replaced ones too.

**Found by** an independent tester.

**Cause.** `apply` learnt what is state only for the configured sources, and took the others' messages for orders unless a configured one kept the topic.

**Fix.** For such a source it looks at the stamp of each message's own entry, and passes over what was sent as state.

**Cost.** One more request for each such message.

**Test.** `test_the_state_of_a_controller_that_only_the_log_still_knows_is_not_taken_for_orders` in `tests/cluster/test_apply.py`.
