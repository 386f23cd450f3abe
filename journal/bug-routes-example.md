# The routes example installed another table than was sent, and exited 0

**How it showed.** With no fault, it deleted `0.0.0.0/0` just after adding it, and kept a withdrawn `blackhole` route. When a
route's metric rose, the old gateway stayed and won. A route with a trailing comment was never withdrawn.

**Found by** two independent testers.

**Cause.** It compared the first word of each line with the first word that `ip` prints.

**Fix.** The kernel compares. The script installs the table under a second protocol number, flushes the first, and does the same
back again. It fails on what it cannot install as written: two routes with one destination and metric, a line that names a table or a
protocol, IPv6, and table 0, which `ip` takes for all tables.

**Cost.** Each route is written twice, and the script owns protocol number 178 as well as 177.

**Test.** `ScriptTest` in `tests/cluster/test_routes.py` compares the kernel's table with what `ip route add` makes of the same lines.
