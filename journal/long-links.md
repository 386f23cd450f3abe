# A longer path was taken for a queue

## The problem

Beside a block with 200 ms on its links, the other nodes of `bench/rack.toml` had a p99 of 393 ms, against 64 at a9480c5. And a single such node fell behind at a load far below what its links carry, while its round trip read 1 ms.

In the simulator the long waits all came before the acknowledgement, so the controller was being held back. There were three causes.

1. **The slow node took the delay for a queue.** A link measured its least round trip anew only after 32 slow answers at its smallest window, which a link that sends little reaches late. Until then the node kept two pulls in flight, which is five entries a second.
2. **The controller followed the block.** Its 27 nodes of 216 are more than the minority of 15, and they lagged.
3. **Probes did not count towards the round trip,** and on a slow link a probe is always under way when a ping is due.

## The changes, and what each gained

These are single runs of the simulator, with hops of 0.5 ms. They used three answers within a 32nd, where the final rule has four within a 64th.

| change | one slow node, 50 messages a second | the others' p99 beside the block, in a seed that showed it |
|---|---|--:|
| none | 530 messages behind after 14 s, level after 22 s | 455 ms |
| equally slow answers in a row mean a longer path | about 40 behind, level after 6 s | 454 ms |
| and nodes that answer late do not set the pace | not measured | 63 ms |

Our first guess was that mending the slow nodes would be enough. It is not, because the block lags while it learns. On real daemons, all three changes together took the slow block from 179 ms (worst run 676) to 66 (66).

## What failed

- **Steadiness alone.** A sender that keeps its window full makes a steady queue of its own, and two tests of the scheduler showed it. Answers now count only while nothing waits for credit.
- **Leaving out late nodes whenever they are at most a third.** Under overload the latest nodes are the slowest, so a slow half fell 1.58 MB behind where its test allows 1.5. With 105% offered, the p99 from the acknowledgement rose from 535 to 647 ms. They are now left out only while the rest keep up; that p99 was not measured again.
- **A larger minority,** such as a third, was not built. It would let a third of an overloaded cluster lag by a whole share of retention.

## What is left

The 66 ms are the wait before the spare trees open, once for each source, which a paused or killed block costs too. It is six round trips for each hop of the diameter.
With two, the slow block had 35 ms (38) and a killed one 34 (36), against a calm 25, which meets the target. We kept six, because [two opened the spares in vain](round-trips.md) on several machines, and we could not measure that again.
A timeout that follows the jitter of the round trips, and not only their length, might give both.

## Later

The multiple now grows with the round trip: two up to 1.3 ms, and six from 4 ms on. The machines on which two failed had round trips of 6 to 30 ms, so they keep the timeout that was measured there.
A short round trip consists of the nodes' turns, which have no long tail. The range between has been tried only in the simulator.
