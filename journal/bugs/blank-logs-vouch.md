# Sentinels with destroyed logs vouched, so `get` gave a replaced value

**How it showed.** One plane missed a write, a second came back with its segments cut to no bytes, and the third was off. The nodes said `ready`, and gave the old value. With the files removed they rightly refused.

**Found by** two independent tests, of agreement and of storage.

**Cause.** The mark of a lost disk went by file names. The other test for a lost end needed a high-water mark, which was in the same files.

**Fix.** Recovery reports whether records after the last checkpoint are lost, and the node then writes the mark before it writes anything else.
A stream that goes on after the last lost record is not put in doubt. Otherwise one flipped bit on each of many sentinels would take the quorum from a busy controller.

The first form stalled seed 1590, in which about 30 of 48 disks are wiped or rot at once: too few sentinels were sound to end anybody's doubt. So a log that has kept some entries also ends its doubt once it has all that *every* sentinel has.
For that to be wrong, each honest holder of a settled entry must have lost that very entry. Damage to a last write cannot be seen at all, so no rule covers that case.

**Cost.** No format. If nine sentinels lose part of their last segment at once, the quiet streams wait for all 16, or for `force-quorum`. After another restart in that doubt, the busy streams do too. An independent test showed that they then waited for good, so such damage has a mark of its own.

**Test.** `tests/cluster/test_blank_logs.py`.
