# A liar that asked for old votes froze its neighbours

**How it showed.** It opened a lane of 4 GB on old history, and asked for votes only. Its neighbours stood still for 300 ms at a time.

**Found by** a review, which also noticed that a closed channel always had room.

**Cause.** Only a full link ended a step's sending. Votes are so small that the link did not fill, although each took a read of its entry. A channel that has been closed drops its frames, so it never fills either.

**Fix.** Each neighbour has [a share of each step](../work-budgets.md) for reads of the log, which counts the entry and not what is sent. That bounds the step whether or not the link fills. A closed channel now has no room all the same.

**Cost.** None that we measured here. [The budgets](../../docs/design/work-budgets.md) limit how fast one neighbour can catch up.

**Test.** `AttackOnARelay.AskingForOldVotesInEveryFamily`, whose links always have room, and `Meshes.AClosedLinkHasNoRoomEvenBeforeItIsReportedDown`.
