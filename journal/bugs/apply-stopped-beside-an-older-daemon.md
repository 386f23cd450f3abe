# `apply` did nothing more once its daemon had gone back to 0.2.0

**How it showed.** Only the daemon was restarted on the old package, as the guide says. `apply` then ran no order and no state, and did not exit.

**Found by** an independent test of the clients.

**Cause.** Two of its requests had gained an extension, and a daemon hangs up on one that it does not know.

**Fix.** Both are then sent again without it.

**Cost.** Beside such a daemon, a moved cursor and a second container fare as in 0.2.0.

**Test.** `NewApply` in `tests/cluster/last_release_test.py`, which `make upgrade-test` runs.
