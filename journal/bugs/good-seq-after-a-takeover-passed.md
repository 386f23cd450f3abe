# `--state-of` exited 0 after a takeover, and restored nothing

**How it showed.** A standby had taken a topic over from a revoked owner, and left out the keys after the good seq. The operator then set a later good seq. `config push` reported plain success, and the keys stayed missing.

**Found by** a review of the fixes for revoked owners, and repeated on real daemons.

**Cause.** A good seq acts on the revoked controller's own table, which nobody reads after a takeover. The same silence followed once a successor had begun empty.

**Fix.** The push exits 1, names the topics, and says to publish those keys on the owner. A withdrawal only warns, as the new owner vouches for what it has copied.

An independent test of that fix found two more cases: a topic that was taken back with all its keys, and one that [the attacker had dropped](push-passed-though-a-stamp-took-the-keys.md). Both now fail too.

The change is still put in force, since it may restore the keys of other topics, and later signed changes build on it.
The owner does not copy the keys afterwards: it may have deleted one since and forgotten that, and no deleted key may come back.

The push used to exit 1 also for a topic that the revoked controller had lost before its revocation, if that topic had changed hands again since. It now passes over a topic for which another member's record shows such a term. If that member has since taken the topic over once more, its record no longer shows it, and the push still names the topic.

**Cost.** A script that set a good seq to no effect now sees exit 1.

**Test.** The last five tests of `tests/cluster/test_revoked_owner.py`, and `test_so_does_that_of_a_good_seq_that_is_set_afterwards` in `tests/cluster/test_revoked_state.py`.
