# A restarted container stood in for another that had died

**How it showed.** Two containers had one cursor path. The first crashed, and the second restarted with a fresh folder. `check` was then OK. Or the first had left, and the second stayed `dead` beside its own successor.

**Found by** an independent test of the clients.

**Cause.** [A new instance](second-container-went-unheard.md) took the first free name.

**Fix.** It takes the name of the one that went last. After a restart of the daemon it prefers one that has left on purpose.

That still went wrong if one container died while the other was restarting. So 12 bits of the instance now come from the host name, and 20 from the folder. A new instance first succeeds one that has either in common with it.

**What that left open.** If the folder is fresh and the host name is new or shared, nothing names the container. Let one leave, the other die, and a new one start: the node sees the same whichever of the two that is.
To prefer the one that has left would keep `check` CRITICAL for good after each crash of the other, which was half of this bug.

[One name for a cursor](../one-name-for-a-cursor.md) has replaced the instances. Each container gives `--name`, and a second one without it is refused.

**Test.** `Containers` in `tests/cluster/test_apply_reports.py`.
