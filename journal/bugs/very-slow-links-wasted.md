# Behind very slow links, a node wasted most of them beside three controllers, and fell past retention

**How it showed.** All six cables of one node carried 450 kbit/s, which together is 1.7 times the guaranteed rates of three controllers. They published messages of 65 KB, and `retain_bytes` was 10 MiB.
The node received 325 KB a second and delivered 90. After 55 s it said `behind-retention`, in five runs of five.

**Found by** an independent tester.

**Cause.** One entry takes 1.2 s on such a link, and three rules assumed that it takes far less.

1. Each source asked each neighbour for two entries at once, so a pull waited behind five others and became overdue.
2. An overdue pull was repeated elsewhere, and the first neighbour still sent all of it.
3. After a second without the next entry, the node asked for all six shards of its whole window. Shards go ahead of pulls, so the next entry was late too. They took two fifths of the links.

**Fix.** A neighbour owes one entry until it has answered quickly. An overdue pull is cancelled. And the node falls back on shards only after three pulls' timeouts, which replaces the special wait of 3 s in a long queue.

These are simulated runs of 60 s, in which the links could carry 311 messages.

| | messages delivered |
|---|--:|
| before, three seeds | 84 to 106 |
| only one entry for each neighbour | 143 |
| only cancelling | 174 |
| all three | 234 |
| not kept: any long queue counts as the node's own, even before it lags | 180 |
| not kept: that, and each piece that arrives starts the timeout anew | 206 |

The last would also have let a liar stretch a pull ninefold.

**Test.** `VerySlowLinks` in `tests/sim/pull_test.cc`.
