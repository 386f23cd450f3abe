# Where the spare roots lie

**The problem.** A spare family is the source's trees with another root. The first design put the three roots
on the diagonal, a quarter, a half and three quarters of the way round. In the model no box stalled anybody on
16x16x16 or 8x8x8, and random pairs of liars seemed to change nothing. But on 6x6x6 a 4x4x4 rack stalled nodes
in 24 of its 152 placements, and a sample says little about an adversary, who picks the one bad pair in millions.

**Searching all pairs.** There are 221 billion cases at 16x16x16. Two things made that small.

- [An induction](../lab/stalls/liar_pairs.h) clears nearly all pairs without running them. It leaves hundreds
  for a rack, and 25,000 for a plane, of eight million.
- The model runs 64 cases at once, one in each bit of a word. Its first version followed one case with a work
  list, and was on course for two hours of CPU.

A separate brute-force program gave the same counts for every box on 8x8x8, and for the plane on 16x16x16. It is
not kept; the tests make the same comparison on smaller shapes.

**Options.** We tried eight rules for the roots on ten shapes. The figures are cases with two liars that stall
a node with four honest neighbours, over all seven boxes. On 6x6x6 they are for half of the pairs, and on 8x8x8
for one in twenty.

| roots | 6x6x6: boxes that stall alone | with liars | 8x8x8 with liars |
|---|---|---|---|
| on the diagonal, rounded down | 24 | 164,612 | 1,451 |
| rounded to the nearest | 36 | 236,806 | the same roots |
| rounded away from the middle | 30 | 217,733 | the same roots |
| on the diagonal, with y mirrored | 18 | 130,707 | 1,376 |
| (1, 3, 2), (2, 1, 3), (3, 2, 1) quarters | 9 | 113,975 | 1,009 |
| **(1, 2, 3), (2, 3, 1), (3, 1, 2) quarters** | **0** | **22,948** | 1,067 |

We chose the last. Each axis keeps three different offsets, so no plane holds two spare roots. Over all pairs it has
30% fewer stalls than the diagonal on 8x8x8 (20,184 against 28,737), and a third fewer on 16x16x16. It gives 3x3x3 three
spares instead of two. It is slightly worse on 5x5x5 (135 boxes stall alone, against 129) and on 7x7x7 (8% more cases).

**Wrong guesses.**

- We expected the rounding to be what hurt 6x6x6. No other rounding helped it.
- We expected the remaining stalls to be pockets that no majority rule could serve. A maximum flow says that on
  6x6x6, 8x8x8 and 16x16x16 none is. The commonest is two adjacent nodes on a face of the box, with a liar at each end. All four
  families use one tree rule, and tend to run straight along that row. None of the roots that we tried removes them. A spare
  with another order of the axes as well as another root might, and we have not tried it.
- We expected it to matter that a node turns to the spares only once it has a copy in the source's own trees. With
  and without that condition, the same number of cases stall on 6x6x6 and 8x8x8.

**Levels.** A level is one round of: the nodes that have decided speak, the paths carry it, and more nodes decide.
Each level adds to the hearsay of the claims that let a node call itself `ready`, so the limit on hearsay must
exceed the levels. With a box and two more faults, 8x8x8 needs at most 5 and 6x6x6 up to 12. On 16x16x16 the
most that we saw is 5, among the cases that the induction leaves. With a limit of 8, the simulator showed nodes
that delivered everything and stayed `catching-up`. It showed that only when the two faults were dead, because the
simulator's liars pass those claims on truthfully.

[The tables](../docs/tail-stalls.md) have the results for the roots that we chose.
