# A skip gave up history that the neighbours still kept

**How it showed.** Three neighbours of a node were replaced one after another, while the node was off for five messages. Each of them kept only the newest message after its skip.
So the node never got those five, although 23 of 27 nodes held them.

**Found by** a review, and by an independent tester.

**Cause.** To help [slow nodes](../slow-nodes.md#skipping-to-the-present), a skip went to the stream's head. The promise that a node gives up nothing that a majority of its trees could supply had been
weakened to match, along with the simulator's witness, two tests and the independent check.

**Fix.** A skip again goes to the third highest floor, and a leap is again bounded. The promise and all those checks are as they were.

**Cost.** A replaced node again fetches all the history that its neighbours keep before it is `ready`. A node that is slower than the load skips again at each trim.

**Test.** `GapTest.LiarsCannotWidenItWhileOtherParentsRestart`, `GapTest.DeadParentsNeitherStopTheNodeNorWidenIt`, `Gap.ALiarCannotLeadANodeOnLeapByLeap`, the witness's "gap too wide", and `gaps_are_narrow`.
