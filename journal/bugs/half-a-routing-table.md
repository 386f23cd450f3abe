# Half of a routing table stayed in force

**How it showed.** `apply` was killed in the middle of a table, and the next table was rejected. About 11% of the destinations went by the killed table through every retry.

**Found by** an independent test of the connectors.

**Cause.** The example removed what a killed run had left only after it had installed a new table.

**Fix.** While it changes routes, a mark in its trial table names the set that is whole. Each run first removes all other sets.

**Cost.** Five more calls of `ip` for each table.

**Test.** `test_one_whole_table_is_in_force_after_a_kill_at_any_step_and_a_rejected_table` in `tests/cluster/test_routes.py`.
