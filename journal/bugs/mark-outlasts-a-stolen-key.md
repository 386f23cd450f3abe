# A compromised controller and two liars in turn split the nodes

**How it showed.** One node delivered other bytes for a seq than 24 others. A thief of one neighbour's key had completed a certificate for an entry which that neighbour never held. The neighbour got a new key,
and caught up on its own data folder. With a second liar, the controller then had it vouch for a rival. There were never more than two faults at once.

**Found by** an independent tester, on real daemons.

**Cause.** A neighbour marks its disk as complete below an incarnation once no later run of it can vouch for an earlier one, and its catch-up passes over the locks below that mark. A thief of its key is not such a run.
The mark survived the change of key, so the neighbour did not inherit the lock that had been used in its name.

**Fix.** Each segment's header has a tag of the node key, and a mark counts only under the key that wrote it. That holds for an old backup too. A start with a new key begins a new segment.
The change only makes a node take over more locks, as one with an empty disk does.

A second tester broke that fix in two ways, each with a split. The statements' keys are pairwise, so the thief can also forge a whole certificate *to* that neighbour, which notes it on disk and votes again from the note after its repair.
So such a note counts only under its key too. And in the three ordinary steps of a replacement the old key is valid for a while beside the new one. We first had `key revoke` change the node's own tag, and had it rolled last. A third tester showed that any earlier start spent that change, and that in a rotation of many keys not every node can be last.
So there is now a fourth step, `key finish`, which changes only the node's tag, and is run once the others have been rolled.

A review then asked what a backup from between `key switch` and `key finish` brings back. The data folder alone is harmless, since its tag is no longer the node's. But with the config of that time the tag matched again, the node still had its links, and the second tester's attack split the nodes as before.
So that config now says `replacing_node_key`, and with it each start draws a new tag. A backup that an earlier release made at that stage has no such line: give that host its newest config.

A disk that an attacker could write to proves nothing under any key. The runbook now says to empty it.

**Cost.** Four bytes of the header, in log format 13, and one more step and restart in the replacement of a node key. A start with another tag forgets that note, also at the upgrade, and so does every start between `key switch` and `key finish`. So [a stopped controller's last messages can then wait](promise-strands-acknowledged-messages.md) for it, as if that holder were down. The first catch-up after a new key, or after the upgrade, may take over [a lock that has lost](lost-lock-spreads.md).

**Test.** `NodeKeyTest` in `tests/log/start_test.cc`. `test_replacing_nodes_and_rotating_a_node_key` in `tests/cluster/test_site.py` shows that the daemon's tag changes at each start from the switch to the last step, and `test_a_host_that_is_restored_to_the_middle_of_a_key_replacement_trusts_no_mark_of_that_time` that a backup's does not come back. The testers' scripts now end without a split.

**Later.** The four steps are now [one](../replacing-keys-live.md), and the tag follows from the key alone. `Rotation.TakesBack*` in `tests/keys` and `tests/cluster/test_rotation.py` have taken the place of the two tests of `test_site.py`.
