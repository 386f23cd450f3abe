# A routing table that had passed its rollout was rejected at the next boot

**How it showed.** A gateway's direct route stood on a later line than its use. The rollout succeeded, and after a boot the node had none of its routes.

**Found by** an independent test of the connectors.

**Cause.** The example's trial of a table could see the direct routes of the table before it.

**Fix.** Direct routes are installed first, and the trial leaves the old table out. Not copying it was too little, since the kernel falls back on its rules for a gateway.
So the trial table gets a last route of type `multicast`, which fits every gateway and is valid for none.
An independent test broke the first form twice: each device needs such a route, and it must not hide the tables that the site's own rules name.

**Cost.** A table whose gateway only the old table leads to is now refused.

**Test.** `test_a_gateways_direct_route_may_stand_on_a_later_line_also_after_a_boot` and `test_a_table_that_only_the_old_one_makes_valid_is_refused` in `tests/cluster/test_routes.py`.
