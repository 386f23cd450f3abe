# `check --without` counted a removed controller

**How it showed.** It named 24 nodes that would stall, of which 23 did not.

**Found by** an independent check of the promises.

**Cause.** It went through every source in the status, which also lists those that were removed. So did `delete --prefix` and `applied --key`, which could take a host's removed source for its present one.

**Fix.** All three pass over removed sources.

**Cost.** None.

**Test.** `tests/cluster/test_removed_in_commands.py`.
