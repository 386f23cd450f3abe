# The runbook's remedy for state that no node has was refused

**How it showed.** With the state's files gone on all nodes, the runbook said to publish the keys again. The controller refused that for ever.

**Found by** an independent tester.

**Cause.** A controller cannot stamp a table that it does not have. The steps that work were only in another document.

**Fix.** The runbook now says to drop the topics and add them again, and the refusal points there.

**Cost.** None.

**Test.** The end of `test_check_and_the_metrics_show_state_that_is_still_missing` in `tests/cluster/test_state.py` follows the steps.
