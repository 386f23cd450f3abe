# Routes that vanish

**The problem.** The kernel drops a device's routes when the device goes down. After a down and up, the routes example left them missing for the 70 s that we watched, while `check` was OK and `applied` said succeeded.
Losing an address, a network manager's clean-up and `ip route delete` do the same. `apply` hands over a value only when it changes, and at its own start.

| option | verdict |
|---|---|
| Hand every key over again on a timer. | Each run replaces the whole table twice, on every node, for nothing. A long interval leaves routes missing for as long. |
| A hook of the network manager. | There is one for each manager, and none sees a deletion by hand. |
| Reinstall from a saved copy, beside `apply`. | A failure would not reach `check` or `applied`, and the copy could race a rollout. |
| Watch `ip monitor`. | It needs a check at its start and after an overflow anyway, and the script's own changes flood it. |
| Count the routes every 2 s, and start `apply` again if some have gone. | Chosen. A start already installs the newest tables, reports a failure and retries. |

The count to expect comes from the table's lines and not from the kernel, so a device that flaps just after an install is still noticed. While the table cannot be installed, `apply` is started again only when a device or an address changes.

**What it does not cover.** A route that is changed by hand and keeps its protocol number is still counted. A rollout that is on trial on the node fails at the restart, as it does at any stop of `apply`.

**A second bug.** `ip` prints a protocol's name if `rt_protos` has one, and the script looked for digits. It then accepted a table that no booted node would, and lost its mark of which set of routes was whole.
It now asks for numbers, and all of its tests run a second time with names for 170 to 179.
