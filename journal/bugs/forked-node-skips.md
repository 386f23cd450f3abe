# A `forked` node skipped into the clean stream, and gave one seq two contents

**How it showed.** A node with `skip_gaps` had delivered past a fence. Once retention had passed it, it skipped, said `ready`, and its `delivered` fell from 2002 to 322.

**Found by** an independent tester.

**Cause.** Only the hash chain kept it from deciding, and the first entry after a gap follows nothing.

**Fix.** A node whose newest entry is void neither skips nor leaps, and decides nothing after a gap that it had made before it got the fence.

**Cost.** None. Such a node is replaced, as the runbook says.

**Test.** `PastTheFence` in `tests/cluster/test_revocation.py`.
