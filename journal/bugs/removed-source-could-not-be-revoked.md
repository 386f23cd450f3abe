# A removed source could not be revoked while its host ran another

**How it showed.** `--revoke HOST` took the running source. If the removed one still owned a topic with standbys, nothing could withhold its attacker's values. Among several removed sources it took one without saying why.

**Found by** an independent test of the operator's tools, by reading.

**Cause.** The option found a controller by its host. And a removed source that is being revoked counted as a second controller of its node, which the manifest forbade.

**Fix.** `--revoke` and `--state-of` take `HOST:SOURCE`, and refuse a bare host that has only several removed sources. From level 2 on, a source that only waits for its fence may share its node.
A revocation takes the host's node key. So the command asks for a new one, or for the running source to be revoked too.

**Cost.** Daemons of 0.2.0 would refuse such a manifest, so at level 1 the command says to raise the level first.

**Test.** `tests/cluster/test_revoking_removed.py`.
