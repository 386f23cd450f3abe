# The pace of settling

An order is now acknowledged once it is settled. A publisher that waits for each answer then gets one for each statement of the sentinels. That is 50 a second, or 17 while other orders are under way. The mean load of a controller is 75. We looked for a cheap way to reach that, and found none.

[Acks](acks.md) have since ended this limit.

## What we tried

`bench/answers --shape 4x4 --controllers 4 --load 600 --seconds 3` ran each option three times, in turn. The 16 daemons shared five cores of a VM on which other builds and tests ran, so the figures are rough.

| statements a second, alone and under load | serial answers a second, idle | the same, busy | cores a node, busy with a serial publisher |
|---|--:|--:|--:|
| 50 and 17, as shipped | 59, 58, 56 | 17, 17, 19 | 0.129, 0.114, 0.097 |
| 50 and 50 (`kPipelinedCost` 1) | 58, 59, 58 | 32, 42, 41 | 0.139, 0.121, 0.147 |
| 250 and 250, with 300 forwarded | 126, 108, 135 | 4, 29, 39 | 0.212, 0.139, 0.164 |
| the early answer | 188, 196, 176 | 96, 64, 155 | 0.125, 0.106, 0.139 |

We expected the third row to reach 75 when busy. It did no better than the second, and its first run nearly stopped. We did not trace that.

## Why the pace stays

No option reached 75 on a busy cluster. On 48 nodes beside 3,000 orders a second, [the early answer of 0.2.0 gave only 57](cost-of-the-fixes.md).
The second row doubles the serial rate. But it triples the statements that every waiting controller takes, also where nobody publishes serially, and [slow links can ill afford those](bugs/statements-starved-slow-links.md).

A publisher that needs more pipelines its orders, or asks for the early answer. This is known issue 47. `KnownIssueOfSerialPublishers` gets 16 answers a second in simulated time, and is expected to fail.

## Not built

A controller could ask for quicker statements only while it has a serial publisher, so that nobody else pays. That needs a third kind of statement, a rule that recognises such a publisher, and a limit on what a lying neighbour may ask for.
