# The units and the manual failed under a real systemd

**Found by** a model that had not written the code, on 27 containers.

**Cause.** No test had booted systemd. They only read the units.

| how it showed | fix |
|---|---|
| A restart of `apply` killed its jobs after 90 s. The only model of a unit also kept its cursor in /run, and so skipped the orders that came during a reboot. | `examples/orders` has a model for orders, with `TimeoutStopSec=infinity` and a cursor that lasts. |
| `systemctl reload` exited 0 for a broken config, so a withdrawn grant stayed in force. | After the signal, the unit reads the config with `toruscast config show`, and fails if that does. |
| A group named like the routes' unit kept that from starting, since `DynamicUser=` takes the name. | The example names another group. |
| Another socket under /run failed at the next boot, and the exporter's unit had the default path built in. | The guide names `RuntimeDirectory=`, and the exporter takes `TORUSCAST_SOCKET`. |
| After an upgrade the exporter kept its old release. | The guide restarts it. |
| With Debian's `127.0.1.1` line in /etc/hosts, a daemon waited for its neighbours in silence. | Its log and `status` say that it listens on loopback, if a neighbour that must call it is elsewhere. |
| The daemon competed with jobs as an equal, and could be swapped out or killed for their memory. | The unit has ten times the default weights for CPU and disk, 128 MiB that are never reclaimed, no swap, and a low score for the OOM killer. |

The daemon stays in `system.slice`, because Slurm's jobs are there too, and because sites confine that slice to cores of their choice. The kernel protects a service's memory only as far as its slice's, so the package has a drop-in for that. Against jobs in other slices, the weight of `system.slice` counts.

**Cost.** A stop or a restart of the model unit lasts as long as its longest job, and no job starts meanwhile.

**Test.** `tests/cluster/test_systemd.py` installs the package in an overlay of the machine that its own systemd has booted. It reloads, upgrades, seeds and reboots that node beside eight plain daemons, and skips itself where the machine cannot boot one. `ANodeSaysThatItListensOnLoopbackIfItsNeighbourIsElsewhere` is in `tests/net/mesh_test.cc`.

**Not measured.** The test machine's cgroup2 had no controllers, and root lacked the right to lower an OOM score. So the test shows that systemd takes those settings, and not what they gain.
