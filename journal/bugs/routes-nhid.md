# One route with `nhid` kept the routes example from ever removing a route again

**How it showed.** After a table with `10.8.0.0/16 nhid 1`, the kernel had the routes of that table and of every later one. A last line that ended in a backslash was dropped in silence, and `t 5` put routes into another table.

**Found by** an independent tester.

**Cause.** `ip route flush` sends a route back with both its nexthop's id and its gateway, and the kernel refuses that. The script also knew too few of the abbreviations that `ip` takes.

**Fix.** It refuses such tables before it changes anything, and also those with quotes, which could hide a word from it.

**Cost.** The example does not take nexthop objects.

**Test.** `test_it_refuses_what_it_could_not_remove_or_would_misread` in `tests/cluster/test_routes.py`.
