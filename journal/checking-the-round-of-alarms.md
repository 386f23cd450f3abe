# Checking the fixes of hangs, alarms and full disks

This records what was run on the fixes from b9138fe2 on, and what was not.

## Who looked

Three models that had not written the code tested b9138fe2 for about 48 minutes each, and found 15 bugs. Two others read the fixes and attacked them on real daemons for about 35 minutes, and found 12 faults in them. A sixth read the changed tests and the later fixes, and found two more. Most third versions have not been attacked. Nobody has attacked the alerts, the units, the Slurm example, the losing revocation or the vouched keys.

## The main job

`bench/main-job --duration-s 30` ran three times on each version in turn, on 32 cores, with logs on tmpfs. Release 0.4.0 ran under the newer lab. Every run acknowledged and delivered all of about 90,000 messages, and none was wrong. Each figure is the median, with the worst in brackets.

| | 0.4.0 | 416e325a |
|---|--:|--:|
| as orders: p99 to the last node, ms | 10.3 (12.9) | 9.9 (12.0) |
| ... cores a node | 0.359 (0.368) | 0.364 (0.376) |
| with `--site`: p99, ms | 22.5 (26.0) | 12.0 (20.1) |
| ... cores a node | 0.477 (0.481) | 0.403 (0.403) |

MPI_Bcast ran beside it with a p99 of about 30 s. That says nothing, since its logs had been left on the real disk.

## Two promises gave way

A backlog ages however long publishers wait, so `retain_age_s` cannot be strict if a connected node is to get every order. Nor can a guaranteed rate that is more than three nodes take. Both now yield, and the limits say so.

## Leads that nobody has followed

Unless it says otherwise, each was only read.

- Seen once: with every disk filled by a greedy writer, a node that was down for a second got a gap.
- Seen: three full disks beside a busy controller, on logs of 32 MiB, held another controller's order for 4 to 6 s.
- Seen: a publisher with several sockets refuses a shared topic's values behind a socket that has never answered.
- Seen: after `end-epoch`, a large publish ends as *unknown* at its timeout, where a small one is refused.
- Seen once: nodes that ran 1% of the time were given up as silent.
- Seen: under a forced quorum, `delete --prefix` exits 0 for deletions that have not settled.
- A repair of the state may never end while long keys are deleted quickly.
- Changing a node's key during a renumbering may lose that host's results.
- `applied` takes no source, so after a fail-over it can answer for another controller's order. The answer names its source.
- After a fail-over, a job no longer waits for the table that the same publisher sent through the first controller.
- In the Slurm example, a controller that is cut off with its plane lets jobs start, whose prologs then drain their nodes.
- `get` allows five minutes for the node's check of a large value.
