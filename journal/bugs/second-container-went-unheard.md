# `--wait applied` missed a failure in a second container

**How it showed.** Two containers each had a cursor under the same path. An order failed in the second, and `--wait applied` exited 0.

**Found by** an independent test of the connectors.

**Cause.** The node knew an `apply` by its path alone. It refused the second one's reports, and that one ran on.

**Fix.** `apply` also gives an instance, from the device and inode of its lock file. The node calls a second instance `PATH #2`, and gives each the same name when it returns. An unknown instance takes the first free name, so a cursor that is replaced leaves no dead entry.

**Cost.** An extension of the client protocol. The file of results keeps its format, since the instance is saved in the upper half of the run's number.

[One name for a cursor](../one-name-for-a-cursor.md) has replaced the instances.

**Test.** `Containers` in `tests/cluster/test_apply_reports.py`.
