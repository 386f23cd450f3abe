# One user's readers of a large value held up root's `apply`

**How it showed.** A user with no grant ran 128 tasks that read a value of 384 MiB. Root's `apply` waited 30 to 40 s to open an order of 100 kB, and `check` was CRITICAL.

**Found by** an independent test of the connectors.

**Cause.** The daemon hashes a value before each read. All readers competed for four places, with no queue, so a new connection lost to the older ones every time.

**Fix.** Readers queue, and users take turns. Values up to 8 MiB have two threads of their own, so they do not wait for a larger one even of the same user.

**Cost.** Up to two more threads while values of both sizes are read. One user's reads of large values still wait for each other, in order.

**Test.** `Readers` in `tests/cluster/test_other_users.py`.
