# `apply` forgot the keys that its node had withheld for a while

**How it showed.** Keys whose turn came during a revocation never reached the program, though `get` served them afterwards. Nor did keys that a higher good seq restored, or a good deletion that was asked for before the successor ran.
And after a takeover from a revoked owner, a held key that the new owner could not account for was passed over in silence.

**Found by** an independent test of revocations.

**Cause.** `apply` lists only the seqs after the last that it has seen, and dropped a key for which the node had no answer. A revocation changes what is served under old seqs.

**Fix.** It lists all keys again when the fence, the successor or the withheld keys change. It also asks each second about one of the keys that had no answer, and lists all again if there is one now.
A key of a revoked owner that its successor cannot account for is reported as failing.

**Cost.** One more request a second while any key has no answer. Such a key of a revoked owner makes `check` warn until it is published or deleted.

**Test.** `tests/cluster/test_apply_in_a_revocation.py`.
