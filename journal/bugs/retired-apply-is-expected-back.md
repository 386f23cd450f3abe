# A retired `apply` is expected back after a restart

**How it shows.** An `apply` is stopped on purpose. Within the hour the daemon restarts, and no other `apply` runs through that restart. The stopped one then counts as dead, and jobs wait for it until `forget-apply`.

**Found by** a model that had not written the code, on real daemons.

**Cause.** [The fix for clean reboots](clean-reboot-forgot-the-installer.md) sees the same signals here as in a reboot.

**Why it is open.** The boot id would tell the two apart on a host, but most containers keep their host's id when they restart. There the older bug would return, in which a job runs without its table and nothing warns. A mark that a container's restart changes too, such as the boot id with the start time of process 1, has not been tried.

**Test.** `test_an_apply_that_was_retired_is_not_missed_when_only_the_daemon_restarts` in `tests/cluster/test_waits_across_restarts.py` is expected to fail.
