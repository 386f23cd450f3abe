# `init` accepted values that could not have been meant

**How it showed.** It took `socket_mode = 440` as decimal, `retain_bytes = 120`, `users = ["slurm,root"]`, and `cn00` beside `CN00`.

**Found by** an independent test of users' files and the package.

**Cause.** Each is valid for its type.

**Fix.** `init` names the cause. A decimal mode is refused only if its digits read as usual permissions, so a program's 432 still works. Daemons take all as before, so that they start on existing configs.

**Cost.** Such an inventory must be mended before the next change. Host names are checked only when the list changes.

**Test.** `test_values_that_cannot_have_been_meant_are_refused` in `tests/cluster/test_inventory_slips.py`.
