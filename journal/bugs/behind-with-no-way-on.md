# A node that was behind never delivered again, and `skip-gap` said that there was nothing to skip

**How it showed.** One neighbour was dead and two had trimmed further than the rest, or two were dead and one had trimmed. The node then got three votes. A controller's neighbours always trim
further than others, so one fault was enough. Under traffic, a node that did skip only skipped again at each trim. A replaced controller stayed `recovering`.

**Found by** two independent testers. The simulator had met it, and counted those runs as *excused*.

**Cause.** A node could be given consent only once three trees lacked its entry. With consent, the leap that would bring a fourth tree was often longer than a leap may be, and each skip began the wait for it anew.

**Fix.** A node that hears from a majority of its trees, but has had no majority of votes for 4 s while a tree lacks the entry, says `behind-retention`. With consent it leaps to the nearest floor, however far,
and the backfill fetches the rest from any one neighbour. Only the first of several skips puts a leap off. It still needs consent, because a hole that the neighbours trim meanwhile becomes a gap.

The wait has since been cut to 3.5 s. In seeds 1000000302625 and 1000000303282 it followed a parent's wait of up to a second, and the node missed the bound of 5 s on catching up
(`Cornered.ANodeAsksInTimeToCatchUpWithinTheBound`). The first seed later failed again, and that was the simulator's fault: the node asked after 3.9 s, but its operator looked only at 3.86 and 4.82 s. It now looks more often near the bound, which is unchanged.
Waits of 3 and 3.25 s were tried first. They hid that, made another seed fail, and were dropped. The wait also begins anew after a pause of the node itself, which a reviewer had noticed could make it say `behind-retention` before it had read the votes (`Cornered.APauseDoesNotCountTowardsTheWait`).

**Cost.** Such a node waits that long. A liar beside two dead neighbours, which is past the budget, can make a node ask for consent and leap in vain.

**Test.** `GapTest.ANodeBesideDeadParentsAndAShortLogAsksForConsentAndLosesNothing` and `Gap.SkipsDoNotPutOffTheLeapThatBringsAMajority`. The simulator no longer excuses this stall, as in seed 786. It allows 10 s more for it.
