# False certificates took a whole core of each of a controller's neighbours

**How it showed.** A compromised controller sent certificates with false proofs as fast as its links took them.

**Found by** a review.

**Cause.** Each cost its reader six MACs, and nothing limited how many it read.

**Fix.** [The work budgets](../work-budgets.md) put a price on the frame, and a node stops reading from a neighbour that has overdrawn its account. The review's attack now leaves a neighbour at 0.04 cores,
against 0.02 beside a mute controller. Another controller's median publish takes 6.2 ms, against 5.2. That is one run of each, on four shared cores.

**Cost.** None beyond that of the budgets.

**Test.** The scenario `frame-flood`, which requires that the account is overdrawn.
