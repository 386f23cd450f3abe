# Large orders escaped back-pressure, so a slow node lost them

**Found by** an independent test of overlapping faults on small logs.

**How it showed.** The site declared 0.1 MB/s, and one node received 0.5. Orders of 3 MB went on at 3 to 4 MB/s, and that node's subscriber got gaps.

**Cause.** Only a value's reference was charged, and a node's position was its newest entry whatever values it lacked.

**Fix.** A position ends before the first value that the node is fetching. `ValueBackstop` lets a node lack a share of the values, and then holds the next offer until the declared rate has paid for the earlier ones.
Charging a value to the entries' buckets was rejected on paper: 1 GiB is 17 s of the default rate, for which one liar could then have stopped every order. So values have their own debt, and each kind is sure of half of the rate.

**Cost.** Slow nodes now slow large publishers. The same load ran at 0.3 MB/s with no gap, and at 1.1 MB/s with logs of the default size, in one run each. Beside a node at its backstop, small messages may get only half of the declared rate while a value is being paid for.

**Test.** tests/cluster/test_value_pressure.py, and tests/rollcall/value_backstop_test.cc.
