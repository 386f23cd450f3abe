# The way back for an order's results

[docs/guide/results.md](../docs/guide/results.md) describes what was built.

## The problem

A node rejected a routing table, and `publish --wait all` said "64 of 64", because the roll call knows only who has logged a message.
The roll call could not simply carry exit codes. It believes a majority of six fixed trees, so a dead plane leaves many healthy nodes unheard. Its
reports also have a fixed size, and an error's text has none.

## The options

A controller already shares a key with each node. With a MAC on each answer, one honest path is enough, and the only question is how to find it.
The first four options were reasoned about and not built.

| option | why not |
|---|---|
| Flood every answer | 4,096 answers over 20,000 links each. And relays cannot check a MAC, so a liar's made-up answers would displace the true ones |
| Flood signed answers of the silent only | It finds a path for certain. But relays lack the nodes' keys, so the query must carry them, and a quick liar can silence half of the torus, whose signatures every node must then check |
| Answer on all six trees | It survives two liars, but not a dead plane, and it sends everything six times |
| Answer to the neighbour that brought the query first | It goes round any dead nodes at no cost, but a quick liar becomes the parent of many, each time |
| **That, and then other routes for the silent** | built: the trees give a bound under two faults, and routes that bar random nodes cover liars beside a dead rack |

A relay passes on two answers for each wanted node, one interim and one final. That bounds its work, but lets a liar claim the places of others.
So on a tree it takes an answer only from the subtree that holds its node, and a barred node may send only its own. The first test's liars lied only
downwards and in what they relayed, and passed with the subtree check removed. They now also answer for everybody at once, and that test fails without it.

## On a simulated torus

These come from `results_test --gtest_output=json`. A hop takes 0.2 ms, a liar's links take no time, and no processor time is counted.

| 16x16x16 | time | queries | their frames | answers |
|---|--:|--:|--:|--:|
| no faults | 9.6 ms | 1 | 20,481 | 1.1 MB in 19,632 frames |
| a dead plane beside the controller | 12 ms | 1 | 19,201 | 1.4 MB |
| every node has its own 200-byte error | 77 ms | 1 | 20,481 | 11 MB |
| two liars beside the controller | 304 ms | 4 | 38,792 | 8.3 MB |

On 4x3x3 every pair of liars was tried, both forging and mute, and none took more than six queries.

A dead plane together with two liars is the hard case. On 8x8x8, over 100 placements with one liar beside the controller:

| retries | median | p90 | worst |
|---|--:|--:|--:|
| every second one by a tree; slower after 8 | 448 ms | 6.2 s | 16.2 s |
| each tree once, and then one in eight; slower after 64; more of the routes bar half | 374 ms | 1.6 s | 2.2 s |

The three changes were measured only together. Backing off early was a wrong guess: a query for a few nodes is cheap, and a tree that has failed fails again. Since retries
now go on for longer, they leave half of the controller's burst to first queries.

## On 48 real daemons

`bench/applied`, with all 48 daemons, their `apply` processes and the commands on three cores. The logs were on tmpfs, and other work kept the 32-core machine's load
between 60 and 200. Each cell has the medians of four runs, of 30 or 40 orders, in ms.

| | the whole call | after the last node's command had ended | the worst of the latter |
|---|---|---|--:|
| `publish --wait applied` | 101, 149, 131, 331 | 2.9, 5.4, 3.8, 15.9 | 3,639 |
| the same, to one node | 32, 29, 136, 32 | 4.8, 5.1, 14.1, 4.9 | 247 |
| Python: `publish` and `applied` | 99, 100, 717, 94 | 2.0, 1.9, 19.1, 1.6 | 101 |
| `toruscast applied` | 23, 18, 59, 15 | | |
| Python: `applied` | 9.8, 8.8, 39, 7.5 | | |
| `publish --wait all`, for comparison | 36, 44, 293, 34 | | |

The aim was 50 ms beyond the commands' own time. The way back takes a tenth of that. The whole call does not meet it here, where 48 commands start on three cores. It was not
measured on an idle machine, on a real disk, or for the C++ client apart from the command, which uses it.

The 3.6 s came at a load of 207, and we do not know its cause. In 400 further orders at a load of 170 the median was 8.8 ms and the worst 178 ms, while a thread that only slept
was held up for as much as 189 ms.

## Where results are kept

`apply` could keep them beside its cursor, but then an `apply` that has exited takes them along. So the daemon keeps them, in a file of its own that the log's chore thread
writes. An answer does not wait for that write, because a chore of the log may be ahead of it. `apply` repeats what the daemon has not yet saved.

Three mistakes of the first version:

- The file did not say whose it was. After the runbook's copy of a neighbour's data folder, a node that had failed reported that neighbour's success. Its checksums now cover the cluster, the epoch and the node.
- Nodes that fell silent at different times were asked in separate queries, which took turns at the routes, so one group could miss every tree. All the silent are now asked together.
- A question was charged for an error from each target until it ended. Four that waited for one dead node then filled a controller of 4,096 nodes. It is now charged for errors only while they may still come.

## Details and rare cases

These hold in release 0.4.0, and are too detailed for [the guide](../docs/guide/results.md), which has the main rules.

### Results

That an order is on a node's disk does not mean that the node could carry it out. `apply` tells its daemon how each command
ended, and the controller can ask for that.

It waits until every target has finished or the time runs out, and exits 0 only if the command has succeeded on them all. The targets
are those of `--to`, or else all nodes. Nodes with the same exit code and the same first 200 bytes of standard error share a line.
Control characters in an error are escaped.

On the same controller, `toruscast applied 12` asks again, and `applied --topic routes --key table` asks about a key's newest value, without the rest of its transaction. That returns as
soon as every target has answered, or after 3 s. `--wait` waits for them to finish, and `--nodes HOSTLIST` asks only some. With `--json` both commands print:

| outcome | number | |
|---|--:|---|
| `failed` | 1 | it exited with `exit_code`, or died of the signal if that is negative. If `apply` tries again, a later question gets the newer result. An order in the latest gap that `apply` has passed over has failed with 65 |
| `not-begun` | 6 | `apply` is busy, held up or paused, the order [waits for a message](../docs/guide/waiting-for-a-table.md), or it began after this message |
| `no-apply` | 8 | no `apply` takes that topic and key, or one is dead, or its user may not report |
| `forgotten` | 9 | the result has been dropped for room, or neither node nor controller still knows a key of this transaction |
| `no-answer` | 10 | the node is down or cut off, or the controller's manifest lacks the key that it uses |

### Following all orders

A controller answers about 200 such questions a second. To get every result, follow them:

- It begins with the next order, or `--after SEQ`. If the daemon goes, it exits 1 and names the seq to go on from. Some lines may then come again.
- After `--timeout`, by default 30 s, an order is printed with what is known, unless it is `running` on all targets that it still waits for.
- Overdue orders, and those for over 256 nodes, are asked about one by one, at up to 20 a second. So name the topic if the controller has others that no program reports on. A dead node is asked about only once in 10 s.
- Three clients may follow one controller. Each may wait for about 6,000 orders at a time, and later ones stay in the log until there is room.

### Interrupted orders

If `apply` or its host crashes during a run, nobody knows how much of the order was carried out. The next `apply` does not run it again, and reports it as `failed` with the exit code -32768. The commands call that *interrupted*, and their JSON has `"interrupted": true`.
Both libraries have `is_interrupted` on a group of results. `check` warns of it on that node for ten minutes. To have the order carried out there, publish it again with `--to`.

### Without a quorum

`--wait applied` first waits for its order to [settle](../docs/design/quorum.md), until the answer is *unknown* or half of the time is gone. It exits 0 without that too, if the command has succeeded on all targets.
It then says so on standard error, and its JSON has `"settled": false`. Such an order has run, but has only what [the early answer](../docs/design/quorum.md) gives: other nodes can be `ready` without it, and it can be lost from the logs and its seq used again.
State is never applied before it has settled.

### Several programs on one topic

A node knows each `apply` by [the name of its cursor](../docs/design/cursors.md), which is its first path or its `--name`. A second `apply` of that name on the topic exits 1, so give each container that shares a path a `--name` of its own.
An order has succeeded there once it has in each `apply` of its topic, and has failed
as soon as it has in one. It does not wait for one that was stopped by SIGTERM, SIGINT or `--count`, or that first ran after the order arrived.
It does wait for one that has died. If that is gone for good, run `toruscast forget-apply NAME` on its node.

### Who may report

Root and the daemon's own user may. Any other user needs a [grant](../docs/reference/configuration.md) with `apply = ["routes"]`, since whoever may report
can claim a success. Without it `apply` still runs its commands, and says once that nobody hears of them. One that loses its grant counts as stopped. Whoever may open a controller's socket may ask.

### An apply that is unwell

`status` lists each `apply`, and the metric `appliers` counts them by topic and state. On a controller, `torus` names the nodes with one that is unwell, and `check --torus` warns of them. The alert is [ToruscastApplyUnwell](../docs/guide/runbook.md#toruscastapplyunwell).

| state | `check` | |
|---|---|---|
| `well` | OK | a single order that has failed leaves it so |
| `stuck` | CRITICAL | a command has held up others or an order has [waited for a message](../docs/guide/waiting-for-a-table.md) for longer than `--stuck-after`, or `apply` has said nothing for 10 s. A job holds up others while an order waits for its key or for a slot of `--jobs`, and once `apply` waits for it in order to exit |

### From a program

The C++ `Reporter` has no thread, so call its `keep_alive()` once a second, and `leave()` before a planned stop.

### What is promised

- **No relay can alter, invent or replay a result**, however many lie. Each answer has a MAC under the key that only that node and the controller
  [share](../docs/design/seal-macs.md), and the MAC covers the query that it answers. A faulty node can lie about its own result.
- **Two faults of any kind cannot silence a healthy node** on a torus with three or more links a node. Its first answer comes by the sixth query at the latest.
- **Nodes beyond any number of dead ones are heard** by the first query, if a path to them is left.
  With liars as well, each further query has a fair chance, and [the time](results.md) is not bounded.
- **Results outlast a restart** of the daemon and of `apply`, as do the warning of an interruption and the last 32 gaps that an `apply` has passed over. The daemon saves them within about 0.1 s, and until then `apply` keeps up to 1,024 results of orders in its cursor.
  A `Reporter` of your own keeps them only in memory. For a result that is lost the node shows `not-begun`, or for a retry the result before it.

### How it works

The code is in `src/results`. It has no I/O of its own, and never affects what is delivered.

The controller signs a **query**, which names the order and has a bit for each node that is wanted. Each node checks it, passes it to its neighbours, and takes the first
neighbour that brought it for its **parent**. Answers go back from parent to parent, so each crosses the torus once, by a short way that avoids dead nodes.
A node answers as soon as its outcome is final. If that takes over 20 ms, it first says where it stands.

A quick liar becomes the parent of many. So the controller asks those who stay silent again, every 50 ms plus 2 ms for each hop across the torus, and each time by another **route**.
Some routes are its [independent trees](../docs/design/trees.md), of which one fault blocks only one for any node. On the others, a random share of the nodes may not relay. After 64 such
queries it asks twice a second, as it does for nodes that have not finished.

While a client follows, the controller sends a **sweep** once a second in the same way. For 5 s after it, each node sends every new result of that controller's orders to its parent unasked, under a MAC that covers the sweep, the seq and the node's own entry.
A sweep also lists the orders that are still open and the nodes that they wait for, and every second one takes another route. So what was lost on the way comes again.

The requests of `apply` and `applied` are part of [the client protocol](../docs/reference/client-protocol.md).

### Limits

| | |
|---|---|
| unused | no frames, no timers and no file |
| results that a node keeps | 512 KiB, which is about 4,600 successes. The busiest `apply` loses its oldest first. They are in the file `results` of the data folder, which has at most 2 MiB, and counts only on the host that wrote it. A renumbering that also replaces the host's key makes it another host |
| programs | 64 pairs of a topic and an `apply` on each node. The last 16 places are kept for root and the daemon's user |
| queries | 200 a second for each controller. Each 256 nodes that are wanted count as one more, so that is about 12 a second for all of 4,096 nodes. Further ones wait |
| questions at once | 256 for each controller, as far as memory allows. On 16x16x16 that is four about all nodes while none has finished, and over 20 once most have. Users who may only read get half of that. Further ones wait, and are refused at their timeout |
| a relay | passes on at most two answers for each wanted node and query, and 4 MiB a second on a link. It takes 20,000 followed results a second from each link |
| the cluster | at most 16,384 nodes. The controller's public key must have its exchange key. A node that is being given a new key does not answer until it uses that key |
