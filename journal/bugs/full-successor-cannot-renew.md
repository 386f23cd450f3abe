# A successor whose table is full took no change of a topic with standbys

**How it showed.** A revoked owner's table was at `max_state_keys`, and its good seq had not held or was withdrawn. The successor then answered no publish or deletion on that topic.

**Found by** a review of [the takeover's check of that limit](withheld-keys-blocked-a-takeover.md), and repeated on real daemons.

**Cause.** Such a successor writes a term record before it takes a change. The first owner has no row for it yet, and the table has no room for one.

**Fix.** While its table has no room for that record, the successor takes changes under the term that it has inherited. The first deletion makes room, and the renewal follows. A first owner whose good seq holds has always published without a record. This one waited only for the sake of release 0.2.0, which can no longer run beside it.

**Cost.** If an attacker has also erased the term record, the term rests on the keys in force. To delete the last of those can then leave the topic without an owner, until `take-over` is run.

**Test.** `tests/cluster/test_full_successor.py`.
