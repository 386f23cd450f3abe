# `apply` ran orders again if the epoch changed under it

**How it showed.** A host was restored after a renumbering, and booted on its old config. It was then given the new one, and only its daemon restarted. The orders since the backup ran again in silence.

**Found by** an independent test of the operator's tools.

**Cause.** `apply` read the epoch once, at its start. So it asked the new epoch's witnesses about a cursor that they could not know. One that ran through a renumbering also kept saving the old epoch.

**Fix.** It reads the epoch at each new connection. If that has changed before the witnesses have spoken, the earlier epoch's orders are in doubt, as at a start.

**Cost.** One request for the status at each reconnection.

**Test.** `tests/cluster/test_apply_across_epochs.py`.
