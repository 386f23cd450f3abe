# Sentinels with destroyed logs vouched, so `get` gave a replaced value

**How it showed.** One plane missed a write, a second came back with its segments cut to no bytes, and the third was off. The nodes said `ready`, and gave the old value. With the files removed they rightly refused.

**Found by** two independent tests, of agreement and of storage.

**Cause.** The mark of a lost disk went by file names. The other test for a lost end needed a high-water mark, which was in the same files.

**Fix.** Recovery reports whether records after the last checkpoint are lost, and the node then writes the mark before it writes anything else.
A stream that goes on after the last lost record is not put in doubt. Otherwise one flipped bit on each of many sentinels would take the quorum from a busy controller.

**Cost.** No format. If nine sentinels lose part of their last segment at once, the quiet streams need `force-quorum`, as after nine lost disks.

**Test.** `tests/cluster/test_blank_logs.py`.
