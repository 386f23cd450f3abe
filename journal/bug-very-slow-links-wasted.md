# Behind very slow links, a node wasted most of them beside three controllers, and fell past retention

**Open.**

**How it showed.** All six cables of one node carried 450 kbit/s, which together is 1.7 times the guaranteed rates of three controllers. They published messages of 65 KB, and `retain_bytes` was 10 MiB.
The node received 325 KB a second and delivered 90. After 55 s it said `behind-retention`, in five runs of five. One controller with the same load lost nothing, and nor did 8 or 12 on links of 1.2 to 2 Mbit/s.

**Found by** an independent tester.

**Cause.** Not established. By reading, a pull takes over a second on such a link, so it is overdue and is asked for again, and the node also goes back to asking for all shards.

**What to do.** Mend the links, and run `skip-gap`. The other nodes have the messages. A node on such links counts as faulty.

**Test.** `KnownIssueOfVerySlowLinks` in `tests/sim/pull_test.cc` is expected to fail. No fix was tried.
