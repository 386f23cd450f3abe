# A plane that is past retention behind a dead plane cannot skip its gap

**Found by** an independent test of back-pressure.

**How it showed.** On 4x4x4, two planes were off until retention had passed them, and the one further from the controller came back. Its 16 nodes stayed `catching-up`. `skip_gaps` did nothing, and `skip-gap` found nothing to skip.

**Cause.** The nodes did hear of the floor, on the one or two trees that still reach them. But a floor counts only up to the stream's head, so that a liar cannot lead a node past the end, and the head takes three trees.

**Fix.** Once the sentinels say that the node's next entry has been trimmed, a floor counts up to what they have logged. The node then says `behind-retention` and, with consent, leaps. A leap gives nothing up by itself.

**Cost.** None that is known.

**Test.** `HiddenPlane.ItPassesAGap`.
