# A seeded node denied its runs, and forgot a dead `apply`

**How it showed.** After seeding, `applied` said `not-begun` for a job that had run, and `--wait applied` succeeded without an `apply` that had died.

**Found by** a model that had not written the code, on real daemons.

**Cause.** The runbook had the node's `results` file replaced by the other node's, which it rightly ignores. A message without a result was then `not-begun`, even if `apply` was past it.

**Fix.** The runbook keeps the file. A message that `apply` is past, and for which the node has no result, is `forgotten`. That also covers a reimaged node.

**Cost.** An order from before a cursor's beginning is `forgotten` too, since a node cannot tell a first cursor from one that replaces a lost one.

**Test.** `Seeding` in `tests/cluster/test_waits_across_restarts.py`.
