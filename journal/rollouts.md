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

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/rollouts.md), which has the main rules.

### Rollouts

| option | default | |
|---|---|---|
| `--stage 5%` | | As many more as make 5% of the nodes, spread over the torus. The controller, its neighbours and the sentinels are taken last. |
| `--timeout` | 30 s | How long a node may take over the value, or stay silent. It also sets [the lease](../docs/guide/rollouts.md#going-back). |

It exits 0 if the value is kept. Otherwise it exits 1, once the nodes have said that they are back, or `--timeout` and 15 s later.

### The trial

A stage has passed when the program has succeeded on each of its nodes, and after the soak all nodes so far still receive the controller's messages and still hold the value.

Nodes that are down or without an `apply` that [may report](../docs/guide/results.md#who-may-report) are **left out**, and named. So are those that are behind, or whose `apply` is stuck.
That is judged before each stage, and takes 3 s for the first kind and up to 10 s for the second. They get the value once it is kept, like any other. The rollout fails if that is every node, or every node of a hostlist.

### Going back

Before `apply` tries a value, it saves the one that its program holds in the folder `CURSOR.undo`. Going back hands that to the program, and needs neither the network nor the daemon.
If that fails, it is tried again, and the node shows as [failing](../docs/guide/results.md#an-apply-that-is-unwell). A key that had no value is handed over with seq 0: [as deleted](../docs/guide/transactions.md#acting-on-deletions) if `apply` has `--deletions`, and otherwise empty.
If the program has rejected the key's current value, or has not taken its deletion, the way back is the one that it last accepted, from the key's [history](../docs/guide/rollouts.md#history-and-rollback).

- has left the history, or has gone with its topic or in a revocation;
- was handed over before this `apply` started, and the key's newest message is a deletion or has expired, so that it may or may not be at work;
- is not known, because the program has accepted none since a crash during a run of that key.

| when | |
|---|---|
| Ctrl-C, SIGTERM or SIGHUP | The rollout withdraws the value. A second signal leaves that to the leases. |
| SIGKILL, or the controller is gone | The leases end. The next rollout of the key first waits 5 s, to see that this one is dead. |
| a revocation withholds the earlier value, or it is dropped with its topic or controller | An `apply` that has learnt of that from its node goes back to no value, unless the topic needs approvals. Until the fence, a value up to the named good seq still counts. |
| a node was away | It ends on the kept value. It joins a trial only after two renewals, so never one whose rollout has died. |
| another run holds `apply` up | Going back waits 3 s for it, and then runs beside it. |

### History and rollback

`rollback` publishes the value before the current one again, or with a `SEQ` that one. So a second `rollback` undoes the first. It goes to all nodes at once, and exits 1 if an `apply` does not
confirm it, or if none runs. With `--stage` it is a rollout like any other. **While a trial is open, `rollback` without a `SEQ` only withdraws that.** A killed rollout leaves its trial open, and listed as `on-trial`.

| if | `rollback` |
|---|---|
| the key may have had a later value than the newest that is left, as after a withheld value, a takeover, or once the log has turned over | needs a `SEQ`, and names that one. A rollout that has replaced a value can always be undone without. |
| the value is [withheld](../docs/guide/current-state.md#after-a-revocation), or was dropped with its topic | refuses it, and `history` does not list it. |

### From a program

With `--json`, `rollout` and `rollback` print this, with groups as in [results](../docs/guide/results.md). `--jsonl` puts a line for each step of progress before it.

`unknown` means that the controller was lost while it published the kept value. All nodes end on what `get` answers once it is back.

C++ has `rollout()`, `rollback()` and `history()` in [`toruscast/rollout.h`](../include/toruscast/rollout.h). Python has the same three, which run the `toruscast` command:

### How it works

`src/rollout` has the logic, without I/O: `Coordinator` for the command, and `Participant` for `apply`. The daemon only carries state, under keys that begin with `\0rollout\0`,
which it hides from subscribers. One is the key's **record**: the trial's nodes, its lease and the history. The others hold the value on trial and the saved ones.

Each record names an earlier one that had settled before it was sent. A node's lease runs from its last fresh listing of the topic that lacked that earlier record, on
its own `CLOCK_BOOTTIME`. So neither a wall clock nor a delay can make a dead trial look alive. To keep the value is to publish it under the key itself.

### Limits

- Only `toruscast apply` takes part. A node on which a program of your own reports on the topic is left out.
- A [large value](../docs/guide/large-values.md) is sent to every node once, before the first stage. `--timeout` must cover its way to the slowest, and the cursor's disk needs room for the earlier value.
- Deleting a key leaves its history, so `rollback` brings it back. The saved values go only with the topic.
- `log dump` shows the reserved keys' messages too.
