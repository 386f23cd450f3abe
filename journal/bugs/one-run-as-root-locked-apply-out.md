# One run as root locked `apply` out

**How it showed.** The runbook said to start `apply` once with `--accept-gaps`. After root had done so, the service could not read its own cursor, and ran no more jobs.

**Found by** a model that had not written the code, under a real systemd.

**Cause.** The cursor and the files beside it are replaced by new ones, which belong to whoever runs `apply`.

**Fix.** As root, `apply` refuses a cursor that belongs to another user, before it touches any file. Keeping each file's owner would have worked too, but the waiting jobs would then have run as root. The runbook now says to put the option into the unit.

**Cost.** To move a service from its user to root, first change the owner of the cursor's files.

**Test.** `test_root_does_not_take_a_users_cursor_from_it` in `tests/cluster/test_other_users.py`, and `tests/cluster/test_systemd.py`.
