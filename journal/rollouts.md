# Rollouts

## The problem

A table that the controller really sent, and that every node delivered correctly, can still take the machine down. `publish` gave it to all nodes at once, and the state
keeps only a key's newest value, so there was no way back. A table that cuts a node's links also cuts the only way by which a correction could come.

## Where the value on trial lives

| option | why not |
|---|---|
| Publish it under the key, with targets | `get` would differ between nodes. A node that is reimaged during the trial needs the old value, which the table has then dropped. Every subscriber would install the new one. |
| An order with `--to` for each stage | The log replays orders, so a node that was away would run a trial that is long over. It also needs a second, ordered topic. |
| A second row for each key, in the table | It changes the fingerprint, the files and the repair of state, to get what two keys already give. |
| **Reserved keys of the same topic** | Chosen. |

Reserved keys inherit the signature, the majority, settling, the return to a reimaged node and large values. The daemon gained two filters, and nothing on the path of a
message but a comparison of a key's first bytes for each subscriber. The key itself changes in one publish, so no death leaves a rollout half kept. The price is up to eight more keys.

## When a node goes back

A rollout that is killed leaves its record open for ever, and a node that boots next week reads it as fresh state. So a node must tell a live trial from a dead one.

| option | why not |
|---|---|
| An expiry by the wall clock | A node whose clock is behind tries a dead value, and one whose clock is ahead never tries any. |
| A timer from the record's arrival | It is right for `netplan try`, whose user sits at the machine. Here every node that returns would try the value for one more timeout. |
| A timer from the last listing that lacked the record | A record that was stranded on a dead controller settles an hour later, and looks new. |
| **The same, for an earlier record that had settled before this one was sent** | Chosen. The rollout was then alive after that listing. |

It costs precision: the lease runs from up to 4.25 s before the record was sent, so it is `--timeout` and 5 s long. With `--timeout 5`, a canary was back 5.9, 7.2 and 8.3 s after a SIGKILL.

The logic runs in the command and in `apply`, and not in the daemon. A rollout in the daemon would outlive the operator who watches it, and only `apply` can run the
program. Going back always takes the file beside the cursor, also when the daemon is well, so the path that a cut-off node needs is the one that every failed rollout uses.

## Two rollouts at once

Each write of the record is conditional on its last seq. The kept value is conditional on the key's seq and on that of the trial's copy, and whoever withdraws a trial deletes
the copy first. A condition on the record would not do there, since that is renewed while a large value is on its way.

## What failed

- **Counting on the daemon's word that `apply` is connected.** That needed no report from `apply`, but a node whose `apply` is stuck says the same. One such node of 4,096 would have failed
  every rollout at its last stage. Now each `apply` answers a probe when the record's turn comes in its queue.
- **Asking for the value's result throughout the soak.** A node keeps about 4,600 results, so a busy topic would push it out during a long soak. The probe's answer replaced it, and one phase went.
- **Removing the undo file once the node is back.** A test stopped a canary's `apply` and started it again. The new one joined the open trial, and its success replaced the failure before
  the rollout had looked. The file now stays, without the value, until the trial is closed.
- **Checking the key in the command, just before the keep.** A keep that was held up after that overwrote a newer publish, and undid a `rollback`. Hence the conditions above.
- **Reading the key's seq only when the trial opens.** That is 5 s after the start if a dead rollout is waited out, and two random fault runs had a publish overwritten in that time.
- **Counting the nodes before a plain `rollback`.** One dead node would have delayed the emergency by 3 s. It now publishes first.

## Times

On 27 nodes that shared four cores of a loaded host, with a shell as the program, three stages and `--soak 0`. Each cell has the least and the most of three runs, in seconds.
The last row is one run on nine nodes with one real disk.

| value | `publish --wait applied` | `rollout` | from C++ | from Python | `rollback` | `history` |
|---|--:|--:|--:|--:|--:|--:|
| 1 KB | 0.08-0.10 | 0.80-1.15 | 0.65-0.98 | 0.88-1.01 | 0.30-0.41 | 0.02 |
| 110 KB | 0.15-0.33 | 0.91-1.88 | 1.02-2.05 | 0.95-2.02 | 0.40-0.73 | 0.02-0.04 |
| 64 MiB | 2.4 | 3.5 | 5.5 | 5.8 | 0.85 | 0.02 |

Three stages take 11 publishes that must each settle, and that is nearly all of the time. Any useful soak is far longer, so none of them was merged. A value that its one
canary rejected was withdrawn, and the canary was back, in 0.5 to 0.7 s.

72 rollouts ran on 27 nodes while daemons, `apply` and the rollout itself were killed, paused and wiped at random, beside plain publishes. No program was given a value
as kept that was not, the exit code agreed with `get`, and every node came to the key's value after each.
