# The routes example put part of a rejected table in force at every retry, and a kill left it there

**How it showed.** `ip` rejected a table's last line. During each retry the lines before it were in force, ahead of the good table, and a `blackhole` among them cut a destination off.
When `apply` was killed during a try, they stayed until a valid table came.

**Found by** an independent tester.

**Cause.** The script learned whether a table is valid by adding it to the live one.

**Fix.** It first adds the table to a scratch table that no rule uses, and goes on only if that works.

An independent tester then found two ways to spoil that trial. Two runs at once, for different keys, shared the scratch table: valid tables were refused, and lines of a rejected one were in force for a moment. Runs in one network namespace now take turns, with `flock`. Any user can hold that lock, so a run waits for 30 seconds at most. And the copy of another program's route with several next hops kept its protocol, so it was never swept, and let later tables pass. The copy now leaves out the protocol, and the state of the links.

**Cost.** Each route is written three times, and the script owns the kernel's table 170170. A table that passes its trial can still fail a moment later, as when a device goes down. It is then taken out as before.

**Test.** `test_no_line_of_a_rejected_table_is_ever_in_force` in `tests/cluster/test_routes.py`. The test of a killed run now lets the trial pass, so that its kill still falls on the live table. For the trial itself: `test_runs_for_different_keys_do_not_spoil_each_others_trials`, `test_anothers_route_with_several_next_hops_does_not_stay_in_the_trial_table` and `test_a_next_hop_whose_link_is_down_does_not_fail_the_trial`, with the test after it.
