# An order went to a node that its hostlist did not name

**How it showed.** With hosts `cn[10-18]`, `--to "cn11 4 cn12 4"` exited 0, and the order was for cn14 too. That is how LSF lists hosts with their slots. `cn02,3,4` did the like.

**Found by** trying what public bug reports of other programs describe.

**Cause.** A list could mix names and ids, so any bare number was an id.

**Fix.** A list that has both a name and a bare number is refused. To guess that a number counts slots, or ends a name, would be wrong for the other form.

**Cost.** A script that mixed the two on purpose must choose one.

**Test.** `Hosts.ANumberBesideANameIsNoId` in `tests/config/hostlist_test.cc`.
