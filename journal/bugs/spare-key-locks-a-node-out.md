# A wiped node got no links if its key file ended in a key that was never signed

**How it showed.** The file had the secret in force, and no longer that of version 1.

**Found by** a later independent test of the operator's tools.

**Cause.** A node that lacked the key of its own old manifest offered only the last line.

**Fix.** Until some version names one of its keys, it offers each in turn, for about 5 s.

**Cost.** Such a node waits that long for each later line.

**Test.** `test_a_wiped_node_tries_each_of_its_keys` in `tests/cluster/test_site_folder.py`.
