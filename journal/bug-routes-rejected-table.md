# The routes example put part of a rejected table in force at every retry, and a kill left it there

**How it showed.** `ip` rejected a table's last line. During each retry the lines before it were in force, ahead of the good table, and a `blackhole` among them cut a destination off.
When `apply` was killed during a try, they stayed until a valid table came.

**Found by** an independent tester.

**Cause.** The script learned whether a table is valid by adding it to the live one.

**Fix.** It first adds the table to a scratch table that no rule uses, and goes on only if that works.

**Cost.** Each route is written three times, and the script owns the kernel's table 170170. A table that passes its trial can still fail a moment later, as when a device goes down. It is then taken out as before.

**Test.** `test_no_line_of_a_rejected_table_is_ever_in_force` in `tests/cluster/test_routes.py`. The test of a killed run now lets the trial pass, so that its kill still falls on the live table.
