# A successor whose table is full takes no change of a topic with standbys (open)

**How it showed.** A revoked owner's table was at `max_state_keys`, and its good seq had not held or was withdrawn. The successor then answered no publish or deletion on that topic.

**Found by** a review of [the takeover's check of that limit](withheld-keys-blocked-a-takeover.md), and repeated on real daemons.

**Cause.** Such a successor writes a term record before it takes a change. The first owner has no row for it yet, and the table has no room for one.

**Fix.** None, and none has been built. The record cannot pass the limit, since every node holds a table to it, those of 0.2.0 too.
A deletion could be let through first. But until the record is written, that successor's term rests on its keys, so the deletion of the last one would leave the topic without an owner.

**Cost.** Raise `max_state_keys`, or delete a key of another topic on that controller.

**Test.** `tests/cluster/test_full_successor.py` is expected to fail.
