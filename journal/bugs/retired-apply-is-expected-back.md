# A retired `apply` was expected back after a restart

**How it showed.** An `apply` was stopped on purpose. Within the hour the daemon restarted, and no other `apply` ran through that restart. The stopped one then counted as dead, and jobs waited for it until `forget-apply`.

**Found by** a model that had not written the code, on real daemons.

**Cause.** [The fix for clean reboots](clean-reboot-forgot-the-installer.md) saw the same signals here as in a reboot.

**Fix.** A stop is saved with the kernel's boot id, and stands if the next daemon has the same. A container has its host's boot id, so there the start time of its process 1 is added. If /proc hides either, the daemon assumes a reboot.

| considered | verdict |
|---|---|
| A file beside the socket, trusted only on a tmpfs | A container that mounts that folder from its host would keep the file through its own restart, and its routes would be gone. |
| The number of the PID namespace | The kernel gives a new namespace the number that the last one has freed. |
| The start time of process 1 on a host too | The unit's `ProtectProc=invisible` hides it, and the boot id is enough there. |

**Cost.** The packaged unit no longer has `ProcSubset=pid`, which hid the boot id.

**What no rule can tell.** A stop that the host or the container outlasts by less than an hour sends the daemon the very signals that a slow shutdown does. It still counts as a death, since the other guess lets a job run without its table.

**Tests.** `Reboots` in `tests/cluster/test_waits_across_restarts.py`, whose reboot now changes the boot id; `AStopStandsForAsLongAsTheBootIdDoes` in `tests/results`; and `BootId` in `tests/daemon`.

**Going back to 0.4.0** within that hour has the same effect, as a model that had not written the code found. That release skips the record of a recent stop. Writing the stop where it would read it would have it take a shutdown for a stop again, which is the worse error.
