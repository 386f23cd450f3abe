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
