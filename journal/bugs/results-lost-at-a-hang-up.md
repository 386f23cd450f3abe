# A program's results were lost if it exited beside a slow daemon

**How it showed.** A program reported three results while its daemon was paused, waited its two seconds, and exited. `applied` then said `no-apply` for them.

**Found by** a review of [the same loss in `apply`](result-lost-at-a-clean-stop.md).

**Cause.** The daemon dropped a connection's unread requests at a hang-up. The Python reporter had not even sent them, since it waited for each answer. By reading, both libraries also gave up at the first lost connection while they closed.

**Fix.** The daemon takes the reports that are left in a socket, before it lets a newer connection have the name. The Python reporter pipelines. Both libraries go on connecting for their two seconds.

**Cost.** One `poll` for each new connection. A reporter with unsaved results now takes those two seconds to exit if no daemon is there. Results that fit in no socket, or find no daemon in that time, are still lost, since a library has no file.

**Test.** The first of `tests/cluster/test_hang_ups.py`.
