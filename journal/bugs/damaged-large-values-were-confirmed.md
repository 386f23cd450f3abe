# Damaged copies of a large value were confirmed and served, and never mended

**Found by** an independent test of large values and rollouts.

**How it showed.** A file had rotted on a node and its neighbours. Publishing the bytes again counted 27 of 27 nodes, and `get` there still gave nothing.

**Cause.** Only a local reader ever checked a stored file.

**Fix.** A new offer, or a served chunk that fails its check, makes the file suspect. The node neither signs for it nor confirms it until it has read all of it. A damaged table is rebuilt from good bytes, since discarding the value could lose the last copy.

**Cost.** Each chunk is hashed once more when it is served, and each value once more when it is published again. Neither was timed. A compromised controller can keep one thread of each node hashing.

**Test.** The two tests of mending in tests/cluster/test_value_evidence.py.
