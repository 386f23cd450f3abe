# Two containers with one cursor path put each other in doubt

**How it shows.** Each has a cursor of its own, under the same path and user. If both were stopped and orders are waiting, each exits in doubt, at every such start.

**Found by** an independent test of cursors. Release 0.2.0 does the same.

**Cause.** A cursor that finds a later generation of its path may be a backup from before a reimage. It then takes a higher one, so that the other's backups are not current either.

**Why no guess can fix it.** To the witnesses, two containers that take turns look like a host that is restored to two backups in turn. Without the higher generation, that host would repeat orders.

**Fix.** [One name for a cursor](../one-name-for-a-cursor.md) gives each container a `--name`, and the doubt now names that cause and that remedy.

**Test.** `OnePath` in `tests/cluster/test_cursor_lineage.py`.
