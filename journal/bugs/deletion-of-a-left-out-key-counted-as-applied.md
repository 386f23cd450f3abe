# The deletion of a key that a takeover had left out counted as applied

**How it showed.** A standby took a topic over from a revoked owner, and then deleted a key that the attacker had replaced. `apply` was away until its node had forgotten that. The program kept the attacker's value, and `applied` reported success.

**Found by** an independent test of [the fence's list of deletions](deletion-missed-after-a-fence.md).

**Cause.** The node took a key that was left out for one that nobody has deleted, even if it had forgotten the owner's later deletions.

**Fix.** It then answers with a doubt. `apply` reports a failure until the key is published or deleted again.

**Cost.** A program that holds a left-out key also makes `check` warn if nobody has deleted it, once the node has restarted on a trimmed log.

**The deletion itself** was still not handed over, and a second takeover hid the doubt again. The owner now lists the left-out keys that it has published or deleted in [a reserved row](deletion-missed-after-a-fence.md). Nodes infer the deletions of those, and the next takeover no longer counts them as left out.

**Test.** `LeftOutKey` in `tests/cluster/test_deletions_after_a_fence.py`.
