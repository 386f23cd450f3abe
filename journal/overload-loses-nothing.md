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

## Long logs were worse than short ones

All the cases above have logs of seconds, and we had taken those for the hardest. But a rise cost an eighth of a *window*, and the slowest regained ground for 30 *seconds*.
So the longer the logs, the less of a rise was made good. In the end the floor only took turns with its rises, and the slowest were hardly waited for.
That needs slow nodes that are more than a few and less than a third, since a third that lag by a second already counted as full. The default window of 1 GiB lasts 100 s at 10 MB a second.

While the floor is in force, it is now enough that more than a few nodes lag. That is the earlier rule for short logs, and one second for long ones. Nothing changes before the floor is in force.

In the unit tests' rig, ten of 64 nodes took half of the load and two took less. The table has the worst lag of those two in an hour, in windows. At three windows the controller gives a node up.

| a window lasts | the two take | before | now |
|--:|--:|--:|--:|
| 10 s | 60% | 1.10 | 1.09 |
| 40 s | 60% | past 3 within 13 minutes | 0.98 |
| 100 s | 60% | past 3 within 14 minutes | 1.01 |
| 100 s | 75% | past 3 within 25 minutes | 1.00 |
| 100 s | 52% | past 3 within 12 minutes | past 3 within 56 minutes |

The simulator agrees. With logs of 128 MiB and two nodes at 60%, two seeds ran for 400 s. Their lag grew to 86 and 84 MB before, and now peaks at 59 and 51 MB and then falls.
The price is that the cluster now goes at those nodes' pace, 0.61 to 0.64 MB a second in place of 0.72 to 0.73. And more than a few nodes that stay a second behind at any load would keep the floor in force, where that took a third of all.

## A load that moves

On real daemons, nodes at 75% skipped within 35 s when three controllers took turns of 10 s. The simulator showed the same. A position is a seq of the controller's own stream, so a quiet controller sees no lag at all.
It woke with no floor, and put a whole window on top of what the slowest lacked already.

A controller now counts as quiet once others have logged half a window since its last message. If it wakes within 8 s of another's marked entry, it starts on a floor of half of what the others have lately sent.
Its first message then counts as up to 7/8 of a window old, so it goes above that floor only once the slowest have that message, and thus all that came before.

| turns of 10 s, at 75% | seeds that lost messages | worst lag in MB |
|---|--:|--:|
| before | 4 of 4 | 7.8 to 9.6 |
| only the older first message | 4 of 4 | 8.5 to 10.1 |
| only the floor | 0 of 4 | 3.1 to 4.4 |
| both | 0 of 4 | 2.9 to 3.8 |

With turns of 2 s and eight equally slow nodes, both lowered the worst lag from 7.6 to 4.4 MB. At 67% with turns of 20 s nothing was lost, but two seeds of four came to 7.7 MB.

- Making the first message older after every lull held up a burst in a healthy cluster for 0.24 s. So it is done only while the floor is in force. Above the declared rate alone, a waking controller still adds a window.
- A reimaged controller took what it had fetched for the others' pace, and lost messages in one seed of four. A floor that stands is therefore left as it is.
- The price is that each waking controller can be held for 8 s, by a liar too, and that its own marks pass this on to the next.

## Looking for one rule

We tried to make the loss impossible: no rise while a slow node is past three quarters of its window, and a lower floor. [The patch](patches/floor-waits-for-the-slowest.patch) has those trials.
Each figure is the simulated seeds that lost messages in 100 s, on logs of 12 MiB. With faults, one of three controllers restarts or is reimaged every 5 s, in equal numbers of seeds.

| rule | 52% | with faults | 60% | with faults | 67% | with faults |
|---|--:|--:|--:|--:|--:|--:|
| as it was | 4 of 4 | 8 of 8 | 1 of 4 | 6 of 8 | 0 of 4 | 6 of 8 |
| as it is, with the change above | | | 1 of 4 | 5 of 8 | 0 of 4 | 4 of 8 |
| a later rise waits up to 120 s for the slowest, and one after a restart up to 30 s | 1 of 3 | 4 of 6 | 0 of 3 | 3 of 6 | | |
| the first rise waits too, up to 30 s | 2 of 3 | 4 of 6 | 0 of 3 | 3 of 6 | | |
| a floor of a third, and the wait after a restart | 0 of 3 | 3 of 6 | 0 of 3 | 4 of 6 | | |
| the floor stands for 30 s after a restart, and not 8 | | | | 0 of 6 | | 0 of 6 |

The last row flatters, since no controller lived for 30 s. With a restart every 13 s, it lost messages in 1 seed of 4 at 60%.
It would also let one starved machine hold a restarted controller for 30 s after a mere storm. We kept none of them. Each leaves a loss, and lengthens or deepens the hold that a liar or a starved machine can get.

## What is left

**Half cannot be promised to both sides.** A liar can report just what a slow node does, so only a rise shows whether the overload is over. A rise costs the slowest some ground *G*, which they regain at what they take above the floor.
So if a liar's hold is to end within *T*, only nodes that take the floor plus *G*/*T* are safe. In the simulator *G* is about 3 s of the capacity, and *T* is 30 s, which gives 60%. The floor itself is measured, and only roughly.
Nodes at two thirds lost nothing, and at 60% one seed of four did.

**The first rise cannot wait.** A stall beside a starved machine looks like an overload until the floor has risen. At 52% that one rise took the slowest from 1.5 to 2.2 windows, and past retention.

**Slow neighbours can hide an overload.** If three of the slow nodes are one controller's neighbours, they set its pace, and only the slowest two lag. The cluster is then never full, and real daemons had gaps in about 30 s.
Counting the neighbours' lack of room as full cured that in three runs of three. But it is the rule that [took a stall for an overload](one-backstop.md#a-stall-is-no-overload), so it stays out.

**A restarted controller rises alone.** The others rise together, 30 s after they all saw the cluster full. A lone rise may not fill the cluster, since the others still wait: in the trace the load was 0.85 MB a second, between what the slowest and the next took.
That controller then takes the overload for ended and stops marking its entries, so its next start has no floor at all. This is why a lower floor did not help, and why making each controller wait for the slowest did not either.
At 75% none of 8 seeds with faults lost messages, but one came to a lag of 7.4 MB, at which others did. A cure needs the controllers to rise together. They share no clock, and the one mark that level 2 has also means that links are full.

In a run on 4,096 nodes, publishers were held back for 2.5 s. All of that was on the one starved machine, which had a controller. The simulator shows the same for a controller that receives an eighth of the load: the floor is in force there, and the others never wait.
