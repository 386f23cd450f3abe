# At level 1 a successor refused its topic after a good seq had failed

**How it showed.** The topic had a standby, and the sentinels could not vouch for the good seq. The successor answered every publish with "source 0 is taking this topic over", until the operator stepped in.

**Found by** the author of [an earlier fix](one-deletion-voided-the-good-seq.md), which had caused it.

**Cause.** At level 1 such an owner renews its term before it publishes. A renewal is a takeover from itself, and so met the rule that a takeover must not leave behind keys that wait for a good seq.

**Fix.** That rule does not apply to the holder of the keys, which copies and deletes nothing. Its withheld keys stay in its table.

**Cost.** None.

**Test.** `test_at_the_first_level_a_successor_publishes_although_the_good_seq_has_failed` in `tests/cluster/test_good_state.py`.
