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
