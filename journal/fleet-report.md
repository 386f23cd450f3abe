# A report that explains a run

**The problem.** A run on 256 machines is too costly to repeat for each question, so its report must
say by itself whether a backlog grew, which machines set the tail, and what they had run out of. Yet
each host's summary has to be copied off, and it held five waits for each of 180,000 messages.

**One wait a message, and a sample.** The time to the last node needs only each host's slowest node.
The time to 99% of 4,096 nodes needs the slowest 41, and any one host may hold 16 of them, so that is
every node's wait. Those are kept for at most 1,500 messages, which also gives latency against hops.
The p99 of that sample rests on 15 messages, so `last_node_ms` remains the figure to judge by.

**Rounding.** Waits go up to the next step of 0.1 ms or at most 1%, and are stored as the change from
the previous one. The rounding makes ties for the last node common, so the report shares a tie out,
where picking the first would blame the low-numbered hosts.

**Where a delay began.** The host of the last node is mostly the one farthest from the controller,
whoever stalled. Following each copy's path would need traces from every node. The report instead takes
the late nodes nearest to the controller, which the sample already holds. It has been checked on
made-up arrivals (`tests/lab/merge_test.cc`), where the stalled host is known.

**Measured** on a 32-vCPU AMD EPYC (Zen 5) VM that had other work, with made-up summaries of 256 hosts
and 180,062 messages whose waits varied independently by 30%: a summary has 342 KB, or 221 KB after
`xz -1`, and `merge` takes 4.8 s and 346 MiB.
