# A user with no grant could put root's cursor in doubt

**How it showed.** While root's `apply` was stopped, another user ran `apply --count 0` with 70 cursors. Root's then exited 1 at every start, with its orders in doubt.

**Found by** an independent test of the clients.

**Cause.** A node and its witnesses kept the 64 cursors that were used last, whoever owned them. The node's list of 256 first uses had the same flaw: once a reader had filled it, root's new cursors began at the present.

**Fix.** Each record names its owner, and one function, `record_to_evict`, shares the room out on the node and on its witnesses. Root is sure of half, and users with and without a grant of a quarter each. The list of first uses keeps places in reserve for the higher ranks.

A quota on the node alone would not do. After a restart or a reimage the node no longer knows of root's cursor, so the witnesses must know whose each record is.
The owner is in the record's tag. A new field would break the signature at a sentinel of 0.2.0, and a new name would orphan the records that guard existing backups.

**Cost.** The MAC has 80 bits where it had 128. It can only be guessed online. A witness of 0.2.0 stores the new records but evicts by age, so the protection needs upgraded sentinels.
A node that goes back to 0.2.0 does not recognise such records, so they are [made only from level 2](cursor-copied-out-of-sight.md).

**Test.** `Cursors` in `tests/cluster/test_other_users.py`, and `OtherUsersCursorsDisplaceNoneOfRootsAndLeaveRoomForANewUser` in `tests/results/cursor_service_test.cc`.
