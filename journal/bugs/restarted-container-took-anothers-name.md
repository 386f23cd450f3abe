# A restarted container stood in for another that had died

**How it showed.** Two containers had one cursor path. The first crashed, and the second restarted with a fresh folder. `check` was then OK. Or the first had left, and the second stayed `dead` beside its own successor.

**Found by** an independent test of the clients.

**Cause.** [A new instance](second-container-went-unheard.md) took the first free name.

**Fix.** It takes the name of the one that went last. After a restart of the daemon it prefers one that has left on purpose.

**Cost.** A fresh folder has nothing that names its container. So one that dies while the other is restarting can still be mistaken for it. Containers with fresh folders need different paths.

**Test.** `test_a_container_with_a_fresh_folder_does_not_stand_in_for_another_that_has_died` in `tests/cluster/test_apply_reports.py`.
