# The routes example installed another table than was sent, and exited 0

**How it showed.** With no fault, it deleted `0.0.0.0/0` just after adding it, and kept a withdrawn `blackhole` route. When a
route's metric rose, the old gateway stayed and won. A route with a trailing comment was never withdrawn.

**Found by** two independent testers.

**Cause.** It compared the first word of each line with the first word that `ip` prints.

**Fix.** Nothing is compared. The script adds the table under one protocol number, and then flushes the routes under the others. A first fix
still used `ip route replace`. Another tester showed that it took over the kernel's route to the node's own subnet, and deleted that with the next table.
`prepend` leaves others' routes alone. With only two numbers, a third tester showed that after a kill it could not tell which table was whole, so it now takes a free one of ten. A fourth showed that it could report failure after the old table had gone, if only the move to 177 failed. The table then stays under its spare number. It fails on what it cannot install as written: two routes with one destination and metric, a line that names a table or a
protocol, IPv6, and table 0, which `ip` takes for all tables.

**Cost.** Each route is written twice, so that it ends under 177 as before. The script owns protocol numbers 170 to 179, and not only 177.

**Test.** `ScriptTest` in `tests/cluster/test_routes.py` compares the kernel's table with what `ip route add` makes of the same lines.
