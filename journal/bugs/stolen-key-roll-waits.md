# The runbook's roll for a stolen node key waited for an OK that could not come

**How it showed.** The runbook has the node stopped while the hosts that know its key are rolled, and a roll waits for `check` to say OK on each. The node's neighbours warn of their link to it, so the operator waited at the first, while the rest still took the stolen key.
On five links, with a controller's neighbour stopped, the rolled hosts were not `ready` either. All said OK once the node was back.

**Found by** an independent tester.

**Cause.** The step did not say what to wait for in place of OK. `check` is right to warn.

**Fix.** It now does, and so does the general rule for a roll beside a node that is down.

**Cost.** None.

**Test.** Only the text was wrong, so no test fails without the fix. `StolenNodeKey` in `tests/cluster/test_revocation.py` follows the new text.
