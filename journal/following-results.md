# Following results

## The problem

A controller took 3,000 orders a second and gave 213 results. Each question is a signed query that reaches every node, so its limit of 200 a second cannot be raised: at 3,000, the signatures alone would take 0.15 core on each node, at 50 µs each.

## The decision

The cost must follow the answers, which are 12,000 a second of 24 bytes, and not the orders times the nodes. Only the last option was built.

| option | |
|---|---|
| Many seqs in one query | The wait is the interval between queries. Ten a second from 40 controllers are 400 signatures a second on each node. |
| Results that are sent unasked and confirmed | The controller would have to reach single nodes, and each node would keep what is unconfirmed. |
| **A standing sweep once a second** | Nodes send results unasked, and keep nothing. The next sweep lists what is still open, by another route, which repairs any loss. |

A sweep brings only what programs have reported. An overdue order is handed to the older query, which tells a running job from a dead node or a missing `apply`, and keeps its promise about two faults.
Orders for over 256 nodes take that way too. A stream of them would otherwise bring their controller a million MACs a second.

## Figures

On a simulated 16x16x16 torus, `ResultStream.KeepsUpWithThePeakOnAFullTorusWithOneSweepASecond` has all results of 3,000 jobs a second on four nodes each, 20 ms after the last, with no query. That shows the protocol, and not its CPU.

## On real daemons

`bench/scheduler results` offers 3,000 jobs a second for 5 s to 27 daemons, with a Python program on each. All figures are from twelve shared cores of a machine at a load of 100 to 400.
The first runs gave 1,200 to 2,700 results a second. Every result was complete, and the publisher itself had fallen behind.

| guess | test | outcome |
|---|---|---|
| The results cost the daemons too much. | A profile, and runs with no programs and with no follower. | Wrong. No function of the results had over 0.5% of the samples. The 26 nodes took 17.2 s of CPU with no programs, 18.3 s with them, and 17.4 to 19.1 s with a follower too. |
| Each report wakes a program and its daemon. | Python's reporter gathered reports for 10 ms on every second node of one run. | Wrong. The daemons took 9.59 and 9.55 s, and the programs 4.51 and 4.44 s. It was not kept. |
| The benchmark's publisher is starved. | It slept before each job, even when it was behind, and so gave its core away. | Right. Without that sleep, 1,500 to 1,750 acknowledged jobs a second became 2,960, in the next run. This is no gain of the product. |
| Answers are lost. | The p99 was about 1 s even at 1,000 jobs a second, which is the time between two sweeps. | Right, as below. |

A target can finish a job before the controller's own log has that order, since the controller's disk is no quicker than the target's. The controller could not check such an answer, and dropped it. The next sweep then asked for it again.
A stream now keeps up to 256 KiB of those, and checks them when it gets their orders. A liar can fill that room, which only brings the old delay back. The other option was a sweep at once, which would cost every node up to ten signatures a second.

Old and new ran alternately, twice each, with two rounds of the command in each run:

| | acknowledged, a second | results, a second | p50, ms | p99, ms |
|---|--:|--:|--:|--:|
| old, while the machine kept up | 2,985 and 2,982 | 2,699 and 2,690 | 65 and 96 | 1,185 and 1,027 |
| new, while it kept up | 2,977 and 2,975 | 2,987 and 2,974 | 68 and 73 | 154 and 189 |
| old, while it did not | 2,418 and 2,334 | 2,282 and 1,983 | 1,058 and 617 | 1,574 and 1,510 |
| new, while it did not | 2,618 and 2,714 | 2,612 and 2,690 | 255 and 943 | 844 and 1,271 |

The times are from when a job was due to be published, and a rate counts the wait for the last job. The same results came again, without publishing, at 4,248 to 19,709 a second.

While a client follows, every node checks one signature a second for that controller, even if there are no orders.
