# One backstop in place of the window

**The problem.** At the peak on 4,096 nodes, a tenth of the machines lost cores, and publishers were held back for 465 s in all during a run of 30 s. The controllers kept all but a sixteenth of the nodes within 120 ms,
so slow machines set everybody's pace long before any log was in danger. Each controller had an equal share of the logs, 1.4 MiB there, although the busiest sends a quarter of the load.
Keeping so tight a window took about 2.7 roll calls a second from each of 40 controllers, which is 1,280 frames a second on every relay. Three smaller faults made it worse, and come first below.

## Publishers' sockets

A controller that rests between long turns read its publishers only in those turns, and a Unix socket holds what its *sender* allows, 208 KiB by default. The daemon cannot widen that, except as root.
It now empties busy publishers' sockets every 2.5 ms of a rest, with no step of the protocol. That does not help a daemon that has no core, so the C++ client also widens a socket that it has found full.
With turns of 36 ms and a plain socket at 15 MB a second, the publisher's p99 delay in sending fell from 19 to 3 ms. That is one run each on 9 nodes. The wider client socket was not measured alone, and neither change has a test.

## Readiness

Behind a slow neighbour of a controller, three trees name each entry seconds before the fourth brings it, and every node took that for its own lag. A node now awaits only what three sentinels beyond the controller's plane have.
So the controller must tell. We first named the neighbours that had not *delivered* an old proposal, and that named all six, since all wait for the slow one's tree. What they have *accepted* tells them apart.
A lying neighbour can make a majority seem to keep up, so a stream also crawls once an entry has not settled for 2.5 s.

## The rule

| option | what we found |
|---|---|
| Obey only the declared rate and the quorum | An overloaded cluster then loses messages on every node that is slower than the eleventh sentinel. Not built. |
| A larger share for the busiest controller | It is unsound. A slow node serves the light streams first, so a large backlog of one stream can be trimmed while its controller is stopped. Not built. |
| **The age of the oldest message that a node lacks, in bytes logged since** | It is what retention goes by. Other streams' bytes count for 4/7, as in the dynamic thresholds of a switch's shared buffer, so the busiest waits first. |

The age alone was not enough. Each of these three was added for a loss in the simulator, and each loss returns if only that part is taken out.
The cluster is 27 nodes with six controllers and logs of 20 MiB, offered 3.5 MB a second. The nodes take from 1.3 to 2.0 MB a second, or in the last row only the controllers are limited, to 0.6.

| part | why | without it |
|---|---|---|
| A node reports its low watermark over all streams | The slowest node was 12 s behind on one stream and 6 s on the others, whose controllers went on filling the logs. We had counted on `LagBalancer` to prevent that. | a loss after 28 s |
| A floor of half of what the cluster takes | Below the declared rate, the slowest few are otherwise never waited for. | a loss after 28 s |
| A controller counts the entries that it has yet to get | A slow controller sees too little of what fills the others' logs. | a loss after 40 s |

The watermark needs no new format. A node tells each controller where that controller's stream stood when the quorum had the oldest entry that the node lacks.

**We meant to delete the capacity meter, and could only shrink it.** Once a slow node is obeyed, an overloaded cluster looks just like a healthy one with a liar, so something must remember and probe.
Letting the few make publishers wait as long again as the cluster had needs no rate, but fails on paper: the wait overlaps with draining the queue, and other controllers fill the pause.

## What went wrong on the way

- The watermark passed over any stream that had stood still for 5 s. A busy node leaves streams for that long, so the others went on, and a run of 200 s lost messages after 100. That timer now runs only while the node is not working off another stream.
- We first blamed that loss on controllers that probe at different times, and made the floor's memory longer. The loss stayed. A trace showed that the floor had never risen in that run.
- With calls 4 s apart, controllers gave up live nodes after two missed rounds, and said so 165 times in 30 s. That costs such a node nothing, so the warning now waits for 10 s, or until a publisher is held back.
- Trusting an unheard node with a quarter of a window, and not an eighth, let each restart of a controller add 0.37 MB to a slow node's lag.

## Results

In one run of the peak on 4,096 nodes with the first version, no publisher was held back and nothing was missing. That build also had Zstandard and denser entries, so the gain is not this change's alone.
The two controllers whose status was kept had each called the roll seven times.

On 216 daemons with logs of about 20 s, each figure is one run on a crowded machine:

| starved | healthy p99, calm and starved | ready | held back |
|---|--:|--:|--:|
| a block beside the busiest controller, with a liar and a paused node; 50% of its CPU | 281 and 275 ms | 100% | 0 |
| two blocks, with 25% of their CPU | 263 ms and over 12 s | 100% | 11.7 s |

**The second case still fails.** Those 24 nodes took 23% of the load, so they were about 10 s behind after 12 s, and the controllers then followed them. They would have been 18 s behind at the end.
The logs are sure to keep only 5/8 of their size, and using all of that would still stop at 13 s. We kept the slack, since the unequal nodes above use most of it. That case needs slow nodes to take about 60%.

## A stall is no overload

In a run of 60 s on 4,096 nodes, the disks of four machines became slower than the load, and the busiest controller sat on one. It still crawled at 0.5 MB a second 20 s after its own machine had recovered.
That run kept no status from then, so the cause is inferred. The controller took its neighbours' lack of room for an overloaded cluster, and measured next to nothing. That floor stood for 30 s, in which another machine's nodes could hold it.
`SlowDisks` shows such a hold in the simulator if both of those rules are put back. Now the neighbours' lack of room is no evidence, a third of the nodes must lag, and the first floor stands for only 2 s.
Full links still count. Without them, all three long runs of the unequal nodes lost messages.

## What was left

[Both of these are now mended](overload-loses-nothing.md).

**The unequal nodes still lose messages in long runs.** Their logs last 15 s, and the guaranteed rates alone take a third of what the slowest can. We ran three loads, from two to six times the capacity, for 160 to 200 s.
One run of three lost messages before the change of the last section, and two of three after it, the first within 40 s. `UnequalCaps` is that case for 40 s, so it passes with little to spare. The old rule was not run on it.

In the losses that we traced, one of the slowest nodes stood still on one stream for 5 s or more. It had a majority and lacked only the bytes, which its neighbours had, and it then decided about 16 entries at once.
So the pull of the next entry seems to starve behind later ones, which the tight window used to hide. These changes did not end it: turning the bulk path off, serving the lowest pull first,
taking a whole entry that comes after its timeout, and keeping a stopped stream in the watermark for 10 s.

**So do restarts of controllers under overload, which 0.3.0 withstands.** Six of 27 real daemons took 1 MB a second, the logs had 12 MiB, and one of three greedy controllers restarted every 5 s. A capped node had a gap within 25 s.
One cause is mended: each restart added over half a window to the lag, since unheard nodes were trusted with a whole one. They now get an eighth, and 10 s to report. Both runs after that still had a gap, after 12 and 13 s.
A capped neighbour of two controllers fills its links but delivers about a tenth of that, so it counts among the few and is left behind. Keeping a lagging cluster to a quarter of its window did not end the gaps, and let liars take nine tenths of the rate.
