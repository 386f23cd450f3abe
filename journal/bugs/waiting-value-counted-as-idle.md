# Nodes that returned gave up large orders, or were ready without them

**How it showed.** A plane was off while four large orders were acknowledged, and the first took long to fetch afterwards. After 10 s its nodes were `ready` without any of them, and `check` advised `skip-gap`. If the controller had been revoked, they gave the later three up after 4 s, although their neighbours had them.

**Found by** a model that had not written the code, by reading and then on real daemons.

**Cause.** Missed orders leave their turns to the oldest, so nobody was asked for the later ones. Their polls still counted as idle, unless three neighbours had the whole value. No node on the face of a plane or a rack has three such neighbours, and those inside have none.

**Fix.** A value has been idle for no longer than any older one of its source that is being fetched. That also holds inside a rack, where the neighbours are waiting for the same older value.

**Cost.** A value that never comes is called stalled only once the older ones have come or stalled. Its readers would have waited for those anyway.

**Test.** `ReturningRows` in tests/blobs/stall_test.cc.
