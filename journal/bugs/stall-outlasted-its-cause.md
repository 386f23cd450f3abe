# A short stall of a disk became a lasting lag, and then a gap

**How it showed.** On a disk with a third to spare, a stall of 1.5 s or a subscriber's pause of 3 s never healed, and ended in a gap. A node that returned after 20 s stayed 20 s behind. A block that was short of cores skipped on its busiest stream.

**Found by** a model that had not written the code, on real daemons over a slow block device, after runs on 4,096 nodes had shown gaps.

**Cause.** Commits went round the kernel's cache, so a reader that missed one had to read every later byte from the disk. One digest for a vote cost a megabyte of reading ahead. And the streams shared their lag only on full links.

**Fix and cost.** See [reading back](../reading-back.md).

**Tests.** `ReadBack` in tests/log, whose cases fail without the fix, and `SlowCommits` in tests/sim.
