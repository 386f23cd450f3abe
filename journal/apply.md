# Rebuilding `apply`

At 0cfc4eb `apply` followed the headers of all topics, asked for the status JSON after each batch to infer what was state, and opened a second subscription to fetch each order.
It ran one program at a time and stopped at the first failure. A node that had lost its cursor ran every order in the log again. A gap in any controller stopped it.

## One rule in place of the inference

The daemon now says of each delivery whether its entry's stamp kept the topic. So the rule is that every order after the cursor is due, and state comes from the table.
The cursor's three sets of flags for each source and topic are gone. What remains is one mark, "no orders up to here", which old cursors already had.
Of the old tests for topics that change their kind, one changed its outcome: an order that was waiting when its topic moved to another controller now runs, before that controller's state.

The daemon leaves out other topics and other nodes' orders, and says at most five times a second how far it has come. The cursor needs that, or retention would overtake it while nothing is for this node.

**It did not shrink.** It had 1,608 lines and has about 1,900. The inference went, but jobs, a cursor with unfinished orders, the relay of standard error and the reporting of results came.
A later reading for the same purpose found only the cursor's own code for syncing a file, which moved to `config/files`. Much of `apply_plan` serves two documented promises: the last orders of a topic that becomes
state, and the hand-over under `--source`. It can go only with them. Rollouts and deletions have since added files of their own.

## What runs side by side

| option | verdict |
|---|---|
| all orders with different keys, by default | no: a program that relies on the documented order of policy changes would break without a word |
| one at a time, with an option | no: the default would let one job hold up a node's launches |
| start the next after a grace time | no: an order that holds only while handlers are quick is no promise |
| orders with `--to` side by side, the others in order | chosen. No program of 0cfc4eb has targets, so none sees a change of order |

A failure is final by default, since one bad order would otherwise stop every node. That is a change, but a loud one. Two cases do not count as a failure. A program that cannot be started would use
up every order. One that dies while `apply` is being stopped has probably had the same signal.

The guard of each run copies the program's standard error, to keep its start for the result. It stays on for as long as the program's children hold the pipe, or a job that leaves a daemon behind would kill it with SIGPIPE.

## Where a new cursor begins

| option | verdict |
|---|---|
| always at the present | safe, but a first `apply` races with the first order, and programs that publish and then apply stop working |
| where a rebuilt log first caught up | misses the host whose log is on a disk that the reimage leaves alone |
| at seq 1 only if the node is sure that this cursor never existed | chosen. `first-boot` creates a list of cursors' paths, and every kind of loss or doubt leads to the present, with a message |

A second reader found three holes in the first version. A cursor that had just begun was saved only by the timer, so a crash in its first order moved the beginning. A cursor that was copied from
another node passed over this node's jobs. And the documented way to give an order up reported it as a success. A cursor that comes back from a backup still cannot be told from a sound one.

## Figures

`bench/apply`, on three cores of a machine with a load average of 110 to 130 and a third of its time stolen, so only the ratios mean much. The versions ran in turn, three times each.
For 0cfc4eb the other nodes' orders had another topic, which is its best case: on one topic it must run the program for each.

| | 0cfc4eb | now |
|---|--:|--:|
| 30,000 orders waiting, 1% for this node: orders a second | 3,634, 3,806, 4,072 | 15,382, 15,480, 16,339 |
| 3,000 a second, 1% for this node: from due to started, p50 ms | 120, 165, 136 | 64, 61, 64 |
| the same, p99 ms | 288, 530, 579 | 135, 176, 156 |
| the same, CPU of `apply` itself, % of a core | 5.2, 5.9, 5.7 | 4.4, 4.6, 4.5 |

At a load average of 130 to 250 the publisher itself fell seconds behind, with either version, and those runs say nothing about `apply`.

With all 2,000 orders for one node of a 3x3 torus, and the cursor on a disk, 0cfc4eb ran 22 to 49 a second. Now it is 65 to 116 one at a time, and 393 to 515 as jobs, which share the cursor's syncs.

**One at a time, with the cursor in memory, it is no faster than before.** 500 runs of `/bin/true` take 0.7 to 0.8 s under `xargs`, and took 1.4 to 1.7 s under `apply` against 1.5 to 1.8 s at 0cfc4eb,
with one outlier each (3.5 and 4.1 s). The guess that the subscription for each order was the cost was wrong: it is the two processes. The first version took 1.7 to 3.1 s. `vfork` for the program, and
`close_range` in place of a walk through `/proc` in each guard, were measured only together. A pool of guards would save the other process, but a reused guard cannot start a program in `apply`'s session, so Ctrl-C would not reach it.

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/clients.md), which has the main rules.

### Apply

It runs the program for each order of those topics that is for this node. On a [state topic](../docs/guide/clients.md#state-topics) it converges on the newest value of each key.
With `--key K` or `--prefix P` it takes [only those keys](../docs/guide/clients.md#a-table-for-each-node). It reports each result to the node, for `publish --wait applied` and `check`. The cursor's folder must exist. [This unit](../examples/routes/toruscast-routes.service) shows how to run it under systemd.
In a container, mount the socket's folder and not the socket, which the daemon makes anew at each start.

The data is the program's standard input. Its environment has `TORUSCAST_SOURCE`, `_SEQ`, `_TOPIC`, `_KEY`, `_KEY_BASE64`, `_EXPIRES_UNIX_MS`,
`_KIND` (`ordered`, `state`, or with `--deletions` also `deleted`), `_TRIAL` (1 in a [rollout](../docs/guide/rollouts.md), or empty) and `_TO` (the ids as a hostlist, or empty). `_KEY` is unset if the key holds a NUL. Its standard error is a pipe, which is copied to `apply`'s.
Each run has a session of its own, so it may signal its process group or session, and it cannot open `/dev/tty`.

### What waits for what

- **Every order waits until its controller's earlier values have been handed over,** on the state topics of the same `apply`. So a job never starts on the table before. After a start that is all of the controller's values, and a key that has changed again is handed over with its newest.
  A value on which the program has failed counts as handed over, unless `apply` has `--stop-on-failure`. Other controllers' orders do not wait.
  A topic that has just become state holds no order while its own last orders wait or run.
  A value waits for a running order that is for every node. So send a job that is to end such an order through another controller, or on a topic that has an `apply` of its own.
  Without a quorum no value is handed over, so an `apply` that has just started, or has a new value to hand over, runs none of that controller's orders. So it is too while a topic with standbys has no owner.

With `--serial` every order waits for the one before, and with `--parallel` every order is a job. Past 4,096 waiting orders or 8 MiB, even jobs wait.
The program starts with no signal ignored. `apply` never ends a slow run, so wrap a program that may hang in `timeout`.

### Orders

| when | `apply` |
|---|---|
| it gets SIGTERM or SIGINT | lets the runs finish. One that fails meanwhile comes again only with those two options. Ctrl-C at a terminal also interrupts the runs. |
| the stream may not be the cursor's, as when every log was emptied | exits 1. If the log has only trimmed the proof, run it once with `--accept-gaps --count 0` while the node is `ready`. |
| the cursor does not match its checksum | exits 1. If you edit the file, take its `checksum` out. |

**Expiry.** `toruscast publish --expires-in 10m` keeps a node that catches up from launching yesterday's job. Each node judges that by its own clock. Only `apply` passes an expired message over: subscribers still get it.
The controller refuses an `expires_unix_ms` that is plainly in seconds, microseconds or nanoseconds.

### Where a new cursor begins

A missing cursor may be new, or may have been lost with the record of what has run. So a node lists up to 256 cursors that it has seen since its `first-boot`, in epoch 1. Users without an `apply` grant can fill only 128 of those places, and those with one 192.

### A cursor from a backup

Before its first order, `apply` asks [the neighbours and the sentinels](../docs/design/cursors.md) whether its cursor is the newest. So a node that starts while it is cut off runs none of the orders in its log until it is connected, and says so.

They cannot tell if a newer cursor has had the same name, as when a host goes back to before its reimage. Nor can they if the node was off while eleven sentinels were reimaged, or `apply` while an epoch ended.
A cursor keeps its [name](../docs/design/cursors.md) wherever you move it, and a copy of it counts as a backup. The name is its first path, unless you give `--name`, as containers that share a path must. Under a new name or user it is in doubt once.
With `--from-start` a cursor counts as it stands, so keep that option out of a unit file. The file holds a secret, and only its owner may read it. Remove it after a break-in.

### State topics

| when | `apply` |
|---|---|
| the daemon restarts | hands over only what has changed, if the stream is still the same. |
| a key is deleted | tells the program [if it has `--deletions`](../docs/guide/transactions.md#acting-on-deletions), and otherwise reports a failure. |
| a controller or a topic is [added or removed](../docs/guide/live-changes.md) | follows that while it runs. Keys that go with their topic are not handed over as deleted |
| a controller may publish the topic, and does not keep it | treats that controller's messages as orders. |

A message keeps the kind that it was sent with. So when a topic becomes state, the orders after the cursor still run first, and what was sent as state never runs as an order.

### A table for each node

The program gets only those keys, of values and of orders. Both options may be repeated, up to 4 KiB in all. The daemon leaves the other values out, so they cost `apply` nothing. For a prefix it goes through its table's keys once at each start.
An `apply` owes no [result](../docs/guide/results.md) for other keys. A node on which none takes the key answers `no-apply`, so ask with `applied --nodes`.
