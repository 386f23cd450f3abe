# `check` said OK while all of a node's state was still missing

**How it showed.** A wiped node was `ready` as soon as it had the newest entry, and `check` said OK while `get` still refused every key.

**Found by** an independent tester.

**Cause.** `check` looked only at the streams.

**Fix.** It warns while a table lacks rows or values, `check --torus` names such nodes, and the metric `toruscast_state_missing` counts the sources.

`status` still said `ready`, which [lost state](ready-without-state.md).

**Cost.** A roll waits until each node has its state.

**Test.** `test_check_and_the_metrics_show_state_that_is_still_missing` in `tests/cluster/test_state.py`.
