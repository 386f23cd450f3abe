# One controller that was unheard stopped `get` and `apply` for all the others

**How it showed.** With a rack off that held a controller, `get` failed on every node, and an `apply` that started installed nothing.
`check --without` had said only that no other node would stall. And while a controller that shared a state topic was being added, `apply`
on each rolled node installed no new table of the other controllers.

**Found by** two independent testers. A reviewer added that a false fingerprint has the same effect on every node that restarts.

**Cause.** Both wanted the word of every controller that may publish the topic, since it may have published the same key. `apply` began
that wait again whenever the daemon restarted.

**Fix.** A running `apply` keeps what it knows across a restart of the daemon, so a controller that is new, unheard or lying holds up only its own keys.
`get`, and an `apply` that starts, [go on beside an unheard controller](../../docs/design/readiness.md) with the keys
that are not known to be its own, if the neighbours have no more of its stream. `check --without` says so beforehand. The runbook adds a
controller that shares a state topic in two rolls, in which nothing is refused.

**What is refused on purpose.** No node is `ready` while the rack is off: three trees cannot show where a stream ends. A controller
that has not begun looks to a node just like one whose stream a whole reimaged block has lost, so in a single roll `get` and a new `apply`
still wait. They also wait under a false fingerprint, which may hide a rival. That gives a compromised controller no more than it
has by publishing the rivals. Each refusal names the controller, and `--source` goes on without it.

**Cost.** Beside an unheard controller, a node overlooks a rival key that neither it nor any of its neighbours has delivered.

**Test.** `RackTest` in `tests/cluster/test_state.py`, and in `tests/cluster/test_site.py`,
`test_apply_goes_on_while_a_controller_that_shares_its_topic_is_added` and `test_get_goes_on_too_if_the_shared_topic_is_added_in_a_second_roll`.

**Since then,** [readiness rests on the quorum](../readiness.md). That replaces the rule above, and closes what was left open here.
