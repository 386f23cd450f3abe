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

## What it costs, and what is left

Once more than a few nodes have reached their backstops, publishers get half of what those take until half of the window is free. Before, they got all of it, with no slack.

Nine controllers that all began to flood in the same millisecond still lost messages on logs of 24 MiB, which is less than the 3.2 MiB for each that the promise asks for.
They did so with 32 MiB too, after 5 to 7 s, also with a quarter of the guaranteed rates. With 48 MiB *used* reached 0.9 in 3 s, and with 100 MiB 0.36. **This is still open,** as known issue 138.

They sent 16 to 18 MB in the first second, in which the slow nodes held up their trees and so hid them from each other. The neighbours of several controllers logged up to 1.4 times that.
Counting other streams for 3/4 in place of 4/7 still lost messages in one seed of two. Counting them in full left *used* at 0.95 and 0.97, and would cost the busiest controller its place as the first to wait.
Equal shares, as in 0.3.0, should not have this race.
