# A controller that was removed and added again sent an old retry twice

**Found by** an independent test of [the fingerprints of older ids](late-retry-of-a-plain-id.md).

**How it showed.** The retry of an id that was older than the latest 65,536 got *unknown*. The controller was removed and added again, with no restart of its daemon. The same retry was then delivered a second time.

**Cause.** The fingerprints belonged to the `Proposer`, which ends when its controller steps down.

**Fix.** The node keeps them for the next `Proposer` of the same source and generation. A successor after a revocation begins with no ids, as before.

**Cost.** A removed controller's daemon keeps up to 8 MiB until it restarts.

**Test.** `tests/cluster/test_older_ids.py`.
