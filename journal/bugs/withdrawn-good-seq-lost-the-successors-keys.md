# Withdrawing a good seq lost the successor's own keys

**How it showed.** On a topic with a standby, a successor published a key, and the good seq was withdrawn. `get` refused that key, and the takeover that it advised left the topic empty.

**Found by** an independent test of the operator's tools.

**Cause.** The first owner kept its term only while a good seq held. A later owner lost its term in the same way, since its record from before the fence was withheld.

**Fix.** The first owner keeps its term if its table has outlasted the fence. A withheld record counts if a later key is in force, since a clean controller publishes only as the owner.

**Test.** `test_withdrawing_the_good_seq_leaves_the_successors_keys` and the test after it, in `tests/cluster/test_good_state.py`.
