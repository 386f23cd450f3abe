# An order ran again after a crash, or after a restore that nobody can see

**How it shows.** `apply` repeated the orders that were running when it crashed. It still repeats those that began after a backup, if no node outside the restore has heard of any order since that backup.

**Found by** reading the [fault model](../../docs/design/fault-model.md#a-cursors-memory), which states it.

## After a crash

The program's effect and the cursor's write are two steps. A crash just before the effect and one just after it leave the same cursor.
So `apply` must either repeat the order or risk never running it. Only the program can do better, by saving the source and seq together with its effect.
`apply` now [takes the second way, and says so](../orders-run-at-most-once.md).

What could be fixed is the time between a run's end and that write. It [was up to 30 s](ended-job-unsaved-beside-a-paused-daemon.md) beside a paused daemon.

## After a restore

Take two histories. In one, the host loses its power at the moment of the backup. In the other, it runs orders, no word of them leaves it, and it is restored.
Every disk is then the same in both. The orders must run in the first and must not in the second, so no rule at the start can be right in both. Only the second history could be ruled out:

| way | what it would break |
|---|---|
| Wait before each order until the neighbours have its number on disk | A host that is cut off would not run the orders that it has. Each order would wait for a witness's sync, of which there are two a second. A restored block would still repeat. |
| Wait for a quorum of the sentinels instead | No order would run without a quorum, which is promised. An order for all of 4,096 nodes would take 61 s at the 67 requests a second that a sentinel is allowed. |
| Put every waiting order in doubt at each start after a crash | Every power cut would need an operator on every node. A backup of a stopped `apply` would still pass. |

None was built. Each breaks a promise in plain use or under an ordinary fault, to mend a case that needs a backup from after the last order that anybody heard of.

What could be fixed is a backup of any age that passed for current [because the cursor had moved](moved-cursor-vouched-for-its-backup.md), or [had been copied](cursor-copied-out-of-sight.md).
Nor did the argument cover an order that was still running when its host died, of which word could have left for as long as it ran. The version now rises before the run.
Nor did it cover a job that began while `apply` waited for an answer about state. Only the main loop reported the version, so the 0.1 s grew to the length of that wait. Every wait for the daemon now reports it (`tests/cluster/test_slow_answers.py`).
What is left is a [limit](../../docs/design/fault-model.md#a-cursors-memory).

**Test.** `tests/cluster/test_unwitnessed_restore.py`, which checks that only the orders begun since the backup run again. `tests/cluster/test_interrupted_orders.py` has the rest.
