# `apply` handed over an attacker's deletion of a value from after the good seq

**How it showed.** A program held a value that was published after the good seq, and the attacker deleted that key while `apply` was away. Once the node had restarted on a trimmed log, `apply` handed the deletion over.
No value from up to the good seq is lost that way, and `get` has no value for the key either.

**Found by** a test of [the fence's list of deletions](deletion-missed-after-a-fence.md) with a lower good seq.

**Cause.** A node that has forgotten a deletion judged it by the seq of the value that the program holds. It took any seq after the good one for the successor's, since a fence names an entry and no seq.

**Fix.** `apply` already notes in `CURSOR.fences` each value that it hands over after a fence. For such a client the node goes by that note and the fence's list, and no longer by the seq.
The `apply` of 0.2.0 keeps no such notes, and is answered as before.

An independent test of that fix found the same mistake in a takeover. A standby that had forgotten the deletions, and had no list, took every value after the good seq as inherited. It now begins at the oldest row from after the fence.

**Cost.** Without the note or the list, a forgotten deletion of a successor's value is now reported as a doubt.

**Test.** `ValueAfterTheGoodSeq` in `tests/cluster/test_deletions_after_a_fence.py`, and `FenceWithoutAList` in `tests/cluster/test_forgetful_standby.py`.
