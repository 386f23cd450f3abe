# An `apply` that was away never heard of a deletion

**How it showed.** A standby took over and deleted a key, and the earlier owner was revoked. Or the earlier owner deleted its last key and lost the topic. Or the node was down during the upgrade from 0cfc4eb. Each time the program kept the deleted value, and the deletion counted as applied.

**Found by** independent tests of the quorum and of upgrades.

**Cause.** `apply` disowned a key unless its source still kept the topic from the same entry. The rule was meant for keys that have gone with their topic, which are not deleted. And a cursor of 0cfc4eb, which has no list of keys, counted as holding none.

**Fix.** A deletion by the owner counts whichever source gave the program the key. For a deletion that the node has to infer, the daemon says from the manifest which of a source's values were dropped before it joined the standbys. The owner has inherited all others.

A cursor that is converted from 0cfc4eb is given every deletion that the node can name, until it has been through the topic once. If the node has forgotten some, `apply` warns at each start, and claims no success for them.

**Cost.** After that conversion a program may be told of the deletion of a key that it never had. A cursor that 0.2.0 has converted cannot be recognised.

**Test.** `tests/cluster/test_missed_deletions.py`.
