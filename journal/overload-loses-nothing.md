# An overloaded cluster loses nothing

**The problem.** With [one backstop](one-backstop.md), slow nodes of an overloaded cluster still fell past retention. Six of 27 daemons took 1 MB a second, the logs had 12 MiB,
and one of three greedy controllers restarted every 5 s. That gave gaps in three runs of three, and none in four with 0.3.0.
The simulator showed the same loss after 11.5 s. We traced it there, by the frames into each slow node and by each controller's state at each round.

Below, *used* is the worst part of their retention that three neighbours of a node had spent since the oldest entry that it lacked. Messages are lost at a little over 1.
Each figure is one simulated run of 40 s, unless it says otherwise.

## Slow nodes wasted their links

| what the trace showed | the rule now |
|---|---|
| A stream stood still for 5.8 s, while later entries came. Its next entry was pulled in turn from two neighbours that had trimmed it, and each cost a timeout of 2 s. Their extents had said so. We had guessed that this pull starved behind later ones. | A node pulls only from a neighbour that holds the entry. |
| Those two were neighbours of two controllers. They repeated megabytes of staged entries in each segment, and so filled their logs 1.5 to 1.8 times as fast as the others. The limit for small logs counted only what was uncommitted. | That limit counts what the neighbours have not delivered. After the first burst *used* fell from 0.71 to 0.64, and with eight other slow nodes from 0.88 to 0.57. |
| Half of a slow acceptor's links carried `Detour` frames, and it delivered 340 kB a second. It had a certificate far ahead and no proposal for a second, so it fetched each entry from four peers, beside its own pulls. | It does not fetch while it has the votes for its next entry. It then delivered 790 to 840 kB a second. |

The first and the third rule together ended the loss in three seeds, with *used* at 0.78 to 0.82. That was luck: the six nodes were now alike.

## The floor could not protect the slowest

We then let three of the six take 1.2 MB a second. That lost messages after 23 s, **with no restart at all.** The slowest three set the pace at their backstops, so the other three caught up.
The floor then rose until *those* were at their backstops, which is a whole window later. A restart did the same at once, since it forgot the floor. No choice of times could mend that.

| change | why |
|---|---|
| The cluster is full once more than a few nodes lack a quarter of their windows. | A rise now costs the slowest about a quarter of a window, and not all of one. |
| While the floor is in force, the slowest are held at half of their windows. | That leaves room for the next rise. So that nobody waits sooner than before, the floor comes into force only once some node is at its backstop. |
| A controller marks its entries while an overload holds it back. If its log ends in such an entry at a start, the floor is in force from the first message. | The mark exists at level 2, so there is no new format. After any other restart, a liar gains nothing. |
| The floor is for all streams together, like the declared rate. | One controller measured 445 kB a second for itself while the others had next to nothing. When a share then moved, the other took its measurement for outdated, and sent a whole window. |
| Only rounds in which the cluster is full are measured, in a mean over 2 s. | The best round since then was 1.7 MB a second on links of 1.4, because positions move in jumps. The floor was then above what the slowest took. |

The first three together left losses in two of the restart cases, which the fourth ended. The fifth ended one at 1.4 MB a second. The rule for outdated measurements, and the third kind of load, are gone.

| the slow nodes take, in MB a second | restarts | before | *used* now | MB a second |
|---|---|---|--:|--:|
| 1 | one controller every 5 s | a loss after 11.5 s | 0.64 | 0.85 |
| 1 | all three every 5 s | | 0.64 | 0.80 |
| 1, on logs of 8 MiB | one every 5 s | | 0.68 | 0.80 |
| 1, for eight other nodes, at level 2 | one every 5 s | | 0.63 | 0.87 |
| 1 and 1.2 | none | a loss after 23 s, with the first and third rule above | 0.73 | 0.88 |
| 1 and 1.4 | none | the same after 14.5 s | 0.80 | 0.91 |
| 1 and 1.4 | one every 5 s | | 0.68 | 0.92 |

The real daemons then had no gap in three runs of three. In `UnequalCaps`, played for 100 s, the changes to the floor lowered *used* from 0.77 and rising to 0.51, and the rate from 1.30 to 1.20 MB a second.
That was measured before the last two of them.

## What we did not build

- **A narrow window for the cluster while any node is past its backstop.** It needs no memory across restarts. But one starved machine would then have all 40 controllers call the roll twice a second, which is what the backstop was to end.
- **Starting every restarted controller on the floor.** One liar could then hold it to its guaranteed rate for 16 s after each start.
- **Nodes that report how much retention they have left.** That is the true quantity, but level 2 has no room for it, so both rules would have to stay.

## What it costs

Once more than a few nodes have reached their backstops, publishers get half of what those take until half of the window is free. Before, they got all of it, with no slack.

Nine controllers that all began to flood in the same millisecond still lost messages on logs of 24 MiB, which is less than the 3.2 MiB for each that the promise asks for.
They did so with 32 MiB too, after 5 to 7 s, also with a quarter of the guaranteed rates. With 48 MiB *used* reached 0.9 in 3 s, and with 100 MiB 0.36.

They sent 16 to 18 MB in the first second, in which the slow nodes held up their trees and so hid them from each other. The neighbours of several controllers logged up to 1.4 times that.
Counting other streams for 3/4 in place of 4/7 still lost messages in one seed of two. Counting them in full left *used* at 0.95 and 0.97, and would cost the busiest controller its place as the first to wait.
We guessed that the equal shares of 0.3.0 had no such race, which was wrong.

## Three more losses

Real daemons still lost messages when two nodes took 67% of what six slow ones did, and when a controller was reimaged every 5 s. The simulator showed the first as it was, and the second once three of the six slow nodes took 1.2 MB a second.
In the simulator 0.3.0 lost messages in all three cases, with the nine controllers, in one seed each. Its real daemons held in one run of each of the first two.

We looked for one rule, and found separate causes. Each count is of simulated seeds that lost messages.

| cause | change | evidence |
|---|---|---|
| Positions stand still while the cluster fills, and jump when it catches up. A mean over the last 2 s gave up to 2.2 MB a second for links of 1, so the floor was above what the slowest took. | The mean is over the whole time for which the cluster is full, up to 10 s. | Before, 3 of 3 lost. With this alone, over up to 6 s, 1 of 4. |
| Each rise cost the slowest a third of a window, and the measurement ended before the others had caught up. | While the floor is in force, an eighth of a window counts as full. | With the first, 0 of 4 in 120 s. A close variant alone left 3 of 3. |
| Each controller rose after 2, 8 and 30 s by its own count, so rises came before the slowest had regained anything. | Once the cluster has been full again, by anybody's rise, the floor stands for 30 s. | At 60%, 4 of 4 lost in 80 s without it, and 0 of 4 in 45 s with it. Real daemons at 67% had a gap in two runs without it, and none in one run with it. |
| A reimaged controller looked for the mark of an overload before it had fetched its last entry. | It reads the mark from the entries that it fetches. | 3 of 3 lost before, and 1 of 3 with this alone. |
| It then took what it fetched of other streams for the cluster's pace. | After a restart the mean begins with 4 empty seconds. | With slow nodes of 1 and 1.5 MB a second, 4 of 4 lost without it, and 0 of 4 with it. |
| A neighbour of several controllers repeated the undelivered entries of all of them in each segment. | Controllers with a common neighbour share that limit. It does not bind with the default retention. | With nine controllers on 32 MiB, 3 of 3 lost before. With it 0 of 4 did, and 0 of 4 on 24 MiB. |

Holding the whole cluster to a quarter of its window while the floor is in force ended no loss alone, and failed 14 unit tests when tried with two other changes, since slow rounds then cost throughput.
We did not build a floor that stands for as long as a slow node is past half of its window. After a stall, which measures next to nothing, one starved machine could then stop the publishers until it had caught up.

The price is that a liar keeps its hold for 30 s, and not 8, after the second time that the cluster was full.

## What is left

A rise costs the slowest ground, and they regain it only by what they take above the floor. So those that take little over half still lose messages: at 52%, 3 seeds of 4 did. At 67% with a restart of a controller every 5 s, 1 of 4 did, and at 75% none of 4.

In a run on 4,096 nodes, publishers were held back for 2.5 s. All of that was on the one starved machine, which had a controller. The simulator shows the same for a controller that receives an eighth of the load: the floor is in force there, and the others never wait.
