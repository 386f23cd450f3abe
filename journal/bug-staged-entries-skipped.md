# Neighbours skipped acknowledged entries that they had staged, because the controller had trimmed them

**How it showed.** Seed 1000000403190 failed the check of order: nodes had leapt over committed entries that none had decided, and one decided the next. That was right, and the check now follows the hashes back over such a leap.
The run then went on, and showed that four acknowledged state values were gone from every node. Subscribers had been told of the gap.

On real daemons it took `skip_gaps`, a controller that keeps 1 MiB, and 11 of 27 nodes killed while it published 2 MB. Five acknowledged messages were then in no log, in 9 variants of 9. With the fix, none of 11 variants lost any.

**Found by** the simulator, and a review of that seed. An independent tester then showed it on real daemons.

**Cause.** A controller acknowledges what a majority of its neighbours know to be committed. If many other nodes are down, those neighbours cannot decide it. The controller's log may trim it meanwhile.
Each neighbour passed the controller's floor down its tree, although it had the entries staged. So nodes with consent skipped them, and the neighbours threw away the last copies in any log. A wipe of the controller then took the state values too.

**Fix.** While a neighbour has the next entry staged and knows it to be committed, it takes the controller's floor only for the end of a hole (`Stream::weigh_source_range`). Nodes may then leap, which keeps the staged entries. To ignore that floor altogether stalled seed 1000000101493.

**Cost.** Nodes leap or wait where they used to skip. A neighbour that never had the entries still passes the floor on. So by reading, two such neighbours and a liar can still cause that skip, and on four links one and a liar.

**Test.** `Gap.NeighboursDoNotSkipWhatTheyHaveStagedBecauseTheControllerHasTrimmedIt`, and that seed. `CheckOfOrder` tests the check.
