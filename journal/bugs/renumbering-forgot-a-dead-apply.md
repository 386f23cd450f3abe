# A renumbering forgot a dead `apply`

**How it showed.** `check` went from CRITICAL to OK, and beside a second `apply`, `--wait applied` exited 0.

**Found by** an independent test of the operator's tools.

**Cause.** The file of results is bound to the epoch and the node's id, so that a folder which is copied from a neighbour brings none. A renumbering changes both.

**Fix.** The node finds its former ids in the manifest's history, by its key, and also accepts a file that it wrote under one of those.

**Cost.** None. A host whose key is replaced in the renumbering itself cannot be traced, and still begins without results.

**Test.** `tests/cluster/test_apply_across_epochs.py`.
