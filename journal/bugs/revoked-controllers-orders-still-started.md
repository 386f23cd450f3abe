# A revoked controller's orders still started

**How it showed.** A revocation withheld the state after the good seq, but `apply` ran every order up to the fence. A host that was busy or stopped during an attack ran the attacker's orders long after the revocation, and so did a new cursor with `--from-start`.

**Found by** a model that had not written the code, which read the limits of release 0.4.0.

**Cause.** The good seq was applied only to state.

**Fix.** Before orders start, `apply` asks its node which seqs revocations withhold, unless it has done so within 0.1 s. It passes such an order over, and reports it as failed with the exit code 77. It does so in `apply` and not in the subscription, because an order may wait in its queue for hours. The order's id is not recorded, so a copy through an honest controller runs.
Once a successor has published, the node knows only an upper bound for the range. `apply` therefore looks up the first entry past the fence.

The first fix used the good seq of the state, which counts only if the sentinels confirm it. A model that attacked the fix found that they never do for a controller without state, so its good orders failed. Orders now go by the seq that the operator has named.
The same model found that a returning node ran most revoked orders. A range ends with the node's log, and `apply` kept that answer for 0.1 s. It now keeps no answer while the log lacks a fence's entry, which `ReturningNode` tests.

**What is left.** A daemon of 0.4.0 does not give that seq, so beside one all orders still run. Orders need no quorum, so a node that has yet to learn of the revocation runs what it has. Subscribers still get these orders.

**Cost.** If no good seq is named, the controller's honest orders that have yet to start fail too.
The question to the daemon adds about 0.4 ms to a lone job. On a busy machine the medians from publish to program were 6.0, 5.7 and 6.2 ms before, and 6.3, 6.0 and 6.7 ms after. A backlog of 2,000 orders took 5.6 to 8.8 s before, and 6.8 to 7.5 s after.

**Test.** `Orders` in `tests/cluster/test_apply_in_a_revocation.py`. `sim --apply` also requires that no `apply` which starts after a fence begins an order from before it.
