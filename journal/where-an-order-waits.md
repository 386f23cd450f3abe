# The wait before an order enters the trees

**The problem.** On 128 machines, 72 of an order's 190 ms passed before the first disk. A controller sealed every 100 ms, however many orders were waiting.
And a node that was short of cores let nothing break its rest, so the proposal, the answers and the certificate each waited for a turn.

## What each change gains alone

This is 20x4x4 with eight controllers, 600 real orders a second and `pace_us = 10000`, on a quiet 32-vCPU VM. The variants took turns every 2 s within one run, and each cell has three runs.
That machine had cores to spare, so the first row forbids interruptions by [a switch](patches/wave.patch).

| | p50 to the last node, ms | p99 of each 100 ms, the median | a relay's CPU, thousandths of a core |
|---|---|---|---|
| before | 169, 168, 163 | 220, 220, 219 | 27.9, 27.5, 25.4 |
| the agreement breaks the rest | 150, 146, 147 | 200, 203, 198 | 27.3, 27.0, 25.2 |
| ... and seals go where orders wait | **136, 134, 134** | 196, 195, 194 | 27.7, 27.9, 25.8 |

We did not measure what the interruptions cost the controllers and their neighbours.

## The agreement

A deep torus has few controllers, so their neighbours may be woken while turns are 10 ms, even if cores are short. At 20 ms, and on a small torus where most nodes are acceptors, the old rule stays.

- **The certificate rings the doorbell too, and the votes leave at once.** [On short turns that lost](commit-round.md), since it saved 0.4 ms. Here it can save a whole turn.
- **A pipelining publisher no longer wakes its controller.** Its orders would only wait for the seal, and the busiest one would use up the eight interruptions that the agreement needs.
- **An acceptor's note that an entry is committed waits for the next usual commit.** Only the answer needs it, and the sentinels' acks take longer.

## The seals

An entry costs every node about 40 µs. For a given number of entries, the least total wait has each controller seal in proportion to the square root of its rate.
The rule needs no estimate of that rate: the spacing is 200 ms, and passes half again as fast for each order that is waiting. This is a model of the peak's 40 controllers, with turns of 10 ms.

| rule | entries a second | the wait for a seal, ms: mean | p50 | p99 |
|---|--:|--:|--:|--:|
| every 100 ms, as before | 414 | 47 | 45 | 104 |
| every 50 ms | 760 | 24 | 23 | 57 |
| **200 ms, and two orders double the pace** | 425 | 37 | 32 | 104 |
| 200 ms, and one does | 517 | 29 | 25 | 84 |
| 300 ms, and 0.7 do | 469 | 32 | 27 | 96 |

**We expected more from the skew.** But the busiest controller already sealed sooner, because its entries are full, and the other 39 differ only sixfold. Each further 3 ms would cost about 0.001 core on every node, so we kept the number of entries.

Turns under 10 ms keep their fixed spacing. Behind slow links many orders always wait, so by reading the rule would shrink the entries just where their votes cost most.
