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

`bench/scheduler results` offers 3,000 jobs a second for 5 s to 27 real daemons. It ran on ten shared cores of a machine at a load of about 125, where the publisher itself fell behind. Every result was complete. **So 3,000 a second from end to end has yet to be shown on real daemons.** These are a second, in two runs:

| client | acknowledged | results | the same results again, without publishing |
|---|--:|--:|--:|
| the command, which uses the C++ library | 2,162 and 2,900 | 1,992 and 2,705 | 9,380 |
| Python | 1,806 and 1,894 | 1,748 and 1,750 | 4,836 |
| asyncio | 2,586 and 2,807 | 2,281 and 2,283 | 2,276 |

The last column is from the second run. An earlier run, which did not time the acknowledgements, gave 1,192 to 1,422 results a second, and one on two cores 564 to 857. The benchmark enters the event loop anew for each result of asyncio.

While a client follows, every node checks one signature a second for that controller, even if there are no orders.
