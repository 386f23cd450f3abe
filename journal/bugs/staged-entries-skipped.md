# Neighbours skipped acknowledged entries that they had staged, because the controller had trimmed them

**Since closed** by [keeping what has not settled](../unsettled-entries.md), which replaced both rules below.

**How it showed.** Seed 1000000403190 failed the check of order: nodes had leapt over committed entries that none had decided, and one decided the next. That was right, and the check now follows the hashes back over such a leap.
The run then went on, and showed that four acknowledged state values were gone from every node. Subscribers had been told of the gap.

On real daemons it took `skip_gaps`, a controller that keeps 1 MiB, and 11 of 27 nodes killed while it published 2 MB. Five acknowledged messages were then in no log, in 9 variants of 9. With the fix, none of 11 variants lost any.

**Found by** the simulator, and a review of that seed. An independent tester then showed it on real daemons.

**Cause.** A controller acknowledges what a majority of its neighbours know to be committed. If many other nodes are down, those neighbours cannot decide it. The controller's log may trim it meanwhile.
Each neighbour passed the controller's floor down its tree, although it had the entries staged. So nodes with consent skipped them, and the neighbours threw away the last copies in any log. A wipe of the controller then took the state values too.

**Fix.** While a neighbour has the next entry staged and knows it to be committed, it takes the controller's floor only for the end of a hole (`Stream::weigh_source_range`). Nodes may then leap, which keeps the staged entries. To ignore that floor altogether stalled seed 1000000101493.

A neighbour that never had the entries still passes the floor on, and liars can name it too. The controller usually sends that neighbour the entries in time. But when it died first, and the holders had just restarted,
every honest holder skipped them: with one liar at 4x4, and with two at 3x3x3. So a node that has staged all of a gap, and knows its first entry to be committed, now leaps over it whatever the trees say, and fills the hole by itself (`Stream::mind_retention`).

**Cost.** Nodes leap or wait where they used to skip. In that second case, other nodes with consent still skip the entries, and tell their subscribers of the gap, although the holders keep them. By reading, so does a holder that has staged only a part of the gap.
Taking the controller's floor for the end of a hole at every neighbour prevented that too, in the simulator. It was not adopted: by reading, a cluster in which only the controller has kept its log could then no longer skip, and would have to wait until it is cornered.

**Test.** `Gap.NeighboursDoNotSkipWhatTheyHaveStagedBecauseTheControllerHasTrimmedIt`, and that seed. `StagedByAMajority` shows the second case. `CheckOfOrder` tests the check. `KnownIssueOfEntriesStagedByAMajority` showed the skips that were left, and is now `StagedByAMajority.NoNodeSkipsThem`.
