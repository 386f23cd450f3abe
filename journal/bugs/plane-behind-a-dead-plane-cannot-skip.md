# A plane that is past retention behind a dead plane cannot skip its gap

**Found by** an independent test of back-pressure.

**How it showed.** On 4x4x4, two planes were off until retention had passed them, and the one further from the controller came back. Its 16 nodes stayed `catching-up`. `skip_gaps` did nothing, and `skip-gap` found nothing to skip.

**Cause.** The nodes did hear of the floor, on the one or two trees that still reach them. But a floor counts only up to the stream's head, so that a liar cannot lead a node past the end, and the head takes three trees.

**Fix.** A floor also counts up to what the sentinels have logged. After a revocation that may be void, so it must have settled, or they must have trimmed the node's next entry. The node then says `behind-retention` and, with consent, leaps. A leap gives nothing up by itself.
The first version always waited for their word of that trim, which came over 20 s late in the simulator.

**Cost.** None that is known.

**Test.** `HiddenPlane.ItPassesAGap`.
