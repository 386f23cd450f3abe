# The exit of `apply`'s program sent SIGHUP and SIGCONT to `apply`'s whole process group

**How it showed.** In a full run of CI, paused daemons woke up. The independent check then saw nodes deliver and confirm that it took for stopped.

**Found by** the tests `independent` and `cluster/site`, after the fix for [a program's orphans](apply-orphan.md).

**Cause.** The guard had a process group of its own in the same session. When the program exited, the kernel saw its group lose its last tie to that
session's other groups. It signals such a group if a member is stopped.

**Fix.** The guard has a session of its own.

**Cost.** None.

**Test.** `test_a_stopped_process_in_its_group_is_not_woken_or_hung_up_on` in `tests/cluster/test_apply.py`.
