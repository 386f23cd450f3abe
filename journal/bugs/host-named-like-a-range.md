# A job for the host `2-5` ran on four others

**How it showed.** With `hosts = "[1-3]-[1-9]"`, `--to 2-5` ran on the ids 2 to 5, and `--wait applied` exited 0.

**Found by** an independent test of the connectors and the C++ client.

**Cause.** An item of digits and hyphens was always read as a range of ids.

**Fix.** In a cluster that has such a name, such an item is always a name, so a mistyped one is refused. A range of ids takes brackets there. A hostlist that the programs print has `[2]-5`, which cannot be misread.

**Cost.** None in other clusters.

**Test.** `Hosts.ANameOfDigitsAndAHyphenIsNoRangeOfIds` in `tests/config/hostlist_test.cc`.
