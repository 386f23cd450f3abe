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

[The tables](../docs/design/tail-stalls.md) have the results for the roots that we chose.

## Who stalls, in full

`toruscast-lab stalls` prints these tables, for 16x16x16.

The tables come from [the model](../src/rollcall/outage.h) behind `toruscast check --without`. It knows
the trees and the majority rule, and nothing of time. A dead node, a paused one and a liar are all a
missing vote to it. The figures are for one source, which is never faulty and is not counted. It compares
three rules, of which the daemon follows the last:

| rule | |
|---|---|
| without healing | A node only passes each tree's copy on. |
| own trees | A node that has decided speaks in all six of the source's trees. |
| with spares | It also speaks in three [spare families](../docs/design/trees.md#spare-families), each with its own tally. |

A stalled node relays only the 256 entries of its window, so in the long run it is missing too. The last
two rules are counted for the long run. The first is counted for one entry, which flatters it. *Any* is the
share of placements that stall somebody.

## A box is off

Every place and orientation that does not hold the source is covered.

| box | placements | without healing: mean | own trees: mean | any | most | with spares: most |
|---|---|---|---|---|---|---|
| 2x2x2 | 4,088 | 0.61 | 0.23 | 2.4% | 16 | 0 |
| 4x2x2 | 12,240 | 7.3 | 3.5 | 5.0% | 372 | 0 |
| 3x3x3 | 4,069 | 12 | 6.8 | 8.0% | 357 | 0 |
| 4x4x4 | 4,032 | 33 | 19 | 16% | 408 | 0 |
| a ring, 16x1x1 | 765 | 95 | 94 | 57% | 2,032 | 0 |
| 16x4x1 | 1,512 | 252 | 258 | 69% | 1,984 | 0 |
| a plane, 16x16x1 | 45 | 836 | 836 | 87% | 1,792 | 0 |

## Three pauses, at their worst

The search covers all 11,436,476,415 placements.

| placements that stall at least | without healing | own trees | with spares |
|---|---|---|---|
| 1 node | 57,996,256 | 81,860 | 81,860 |
| 2 | 32,820,586 | 28 | 20 |
| 1,000 | 584 | 20 | 20 |

With spares, three pauses stall a node only if all three are its own neighbours (81,840 placements) or the
source's (20 placements, which stall everybody). No majority rule does better.

## Scattered faults

Each row is 20,000 random placements. The means are at the mercy of one rare event, three faults beside the
source. The two rows of 29 faults are the same to the model, and differ in that one of them drew it once.

| faults | without healing: mean | own trees: mean | with spares: mean | any | most |
|---|---|---|---|---|---|
| 3 dead | 0.023 | 0 | 0 | 0% | 0 |
| 4 dead | 0.070 | 0.00005 | 0.00005 | 0.005% | 1 |
| 6 dead | 0.38 | 0.0001 | 0.0001 | 0.01% | 1 |
| 10 dead | 2.1 | 0.001 | 0.001 | 0.1% | 1 |
| 16 dead | 9.2 | 0.004 | 0.004 | 0.4% | 1 |
| 29 dead | 49 | 0.23 | 0.23 | 2.4% | 4,066 |
| **27 dead, 2 liars** | 51 | 0.027 | 0.026 | 2.5% | 3 |
| 48 dead | 184 | 0.72 | 0.33 | 11% | 4,047 |
| 64 dead | 354 | 0.95 | 0.49 | 24% | 4,031 |
| 96 dead | 814 | 4.6 | 3.0 | 59% | 3,999 |
| 128 dead | 1,321 | 14 | 5.1 | 87% | 3,967 |
| 205 dead (5%) | 2,353 | 229 | 20 | 99.9% | 3,890 |

## A box, and two liars

A case is a placement of the box and a pair of liars outside it that leave the source four honest live
neighbours. It *stalls* if a node with four honest live neighbours does. A node with fewer always stalls,
and is not counted.

The search is exhaustive, though it runs only 7.6 million of the 221 billion cases.
[A proof](../lab/stalls/liar_pairs.h) clears most pairs of liars for each placement, and placements that
differ by a rotation of the axes are run once. The tests compare it with brute force on small shapes.

| box | cases | that stall | 2 nodes | 3 or 4 | 5 to 14 |
|---|---|---|---|---|---|
| 2x2x2 | 34,133,740,968 | 3,510 | 3,510 | | |
| 4x2x2 | 101,801,070,240 | 22,038 | 20,982 | 1,056 | |
| 3x3x3 | 33,659,898,642 | 11,142 | 10,440 | 702 | |
| 4x4x4 | 32,749,777,920 | 22,704 | 20,592 | 2,112 | |
| 16x1x1 | 6,362,566,845 | 2,121 | 1,761 | 294 | 66 |
| 16x4x1 | 12,281,166,480 | 16,182 | 13,860 | 1,992 | 330 |
| 16x16x1 | 331,516,785 | 2,028 | 1,674 | 288 | 66 |

**All of these are the trees' fault.** In each case a stalled node has four disjoint paths from the source,
by a maximum flow, so another rule could serve it. The examples that the command prints are mostly a short
row of nodes on a face of the box, with a liar at each end. Each node needs a path through the next, and in
every family that path runs on into the liar or the box. The most is two rows of seven: the ring at x = 11,
y = 0 is off, and nodes 12 and 2060 lie.

## Other shapes

| shape | placements that stall alone | cases with liars | that stall | most nodes | could any rule do better? |
|---|---|---|---|---|---|
| 16x16x16 | 0 of 26,751 | 221,319,737,880 | 79,725 | 14 | in all |
| 16x8x8 | 0 of 6,959 | 3,463,109,952 | 34,856 | 45 | in all |
| 8x8x8 | 0 of 3,495 | 414,073,188 | 20,184 | 21 | in all |
| 6x6x6 | 0 of 1,461 | 27,300,375 | 45,936 | 174 | in all |
| 12x3x3 | 54 of 445 | 2,005,814 | 590,740 | 102 | in 202,329 |
| 4x4x3 | 19 of 128 | 86,586 | 29,392 | 42 | in 9,448 |
| 16x16, one liar | 0 of 1,289 | 315,436 | 47,515 | 250 | in 14,879 |

In the last three, the other cases leave the stalled nodes too few disjoint paths, either at once or when the
nodes that have too few stop relaying. With four links, a node beside the box needs all three that remain, so
one more stalled node can spread along a whole face. With eight links there is more to spare: on 6x6x6x6, none of
34,130 placements stalls anybody, with any two liars.

## The simulator agrees

The [simulator](../docs/development/testing.md) runs the daemon's own code on 4,096 nodes. It plays a sample of each row, and
each row's worst cases. Each box is played three times: dead, paused, and running with its outer cables cut.
The liars collude, and have the source's key. In each case:

- exactly the nodes that the model names go without the three messages, and all have them once the faults end;
- every other healthy node says `ready`;
- those nodes have the first message within 100 ms, and the last too.

With `--long-run`, it also publishes until the windows of the stalled nodes are full, wherever the model says
that more nodes stall then.

    build/bin/toruscast-lab stalls --tables boxes,liars --confirm 3 --long-run    # 196 cases, of which 21 stall
    build/bin/toruscast-lab stalls --tables triples,scattered --confirm 5         # 73 cases, of which 28 stall

All agreed. The first message of an outage took at most 31 ms of simulated time to reach every node that could have
it. The tests in `tests/stalls` do the same on 6x6x6 and 8x8x8, with a case that stalls only in the long run.

## Details that the manual leaves out

The manual gave these details until it was shortened. They describe the code at ac4ed428.

### The trees: numbering

A shape has one to four sides, and node (x, y, z) of XxYxZ has the id x + X(y + Yz). Ports go in
the order +x -x +y -y and so on; a side of 2 has only its + port, and a side of 1 none. Tree t
leaves the source by port t. Below, coordinates are counted from the source, modulo the shape.

### The trees: the rule

Take the tree that leaves along axis i in direction s. On each axis a node lies on the + or the -
side of the source (the middle of an even side counts as +). A step *in* goes towards 0 and a step
*out* away from it. *Next* and *previous* are the nearest axes after and before i, cyclically, on
which the node is not at 0; with no other, i itself.

The **plain rule** gives the step to the parent in three lines:

| the node | steps |
|---|---|
| is at 0 on axis i | along i in direction s |
| is on side s of axis i | in, on the next axis |
| is on the other side | out, on axis i |

That makes the trees of 16x16x16 31 hops high, since a path from the wrong side goes the long way round.

The **woven rule** lets that path cut straight through 0 instead. It replaces the last two lines
where the node is off 0 on three axes or more, and every side above 1 is at least 5. On a side of
k, let r be the node's distance from 0, and L = (k - 3)/2, rounded down. The node is *far* on that
axis if r > L. It is in a *lane* if r is 1, or L, or odd and below L - 1: for k = 16, at 1, 3 and 6.
Of an axis's two trees, the one on the node's side is the *turner* and the other the *runner*;
where the node is far on that axis, they change roles.

| tree | in a lane | otherwise |
|---|---|---|
| turner (lanes of axis i) | in, on the next axis | out, on axis i |
| runner (lanes of the previous axis) | out, on the previous axis | in, on axis i |

One axis's turner and the next axis's runner have the same two links to choose from. The lanes make
them choose differently, and keep their paths in different layers.

| shape | 4x4x4 | 8x8x8 | 16x16x16 | 32x32x32 | 8x16x32 | 16x16 |
|---|---|---|---|---|---|---|
| height | 7 | 14 | 25 | 49 | 39 | 23 |

No rule does better on 16x16x16: the node opposite the source is 24 hops away, and is a parent in some tree.

### The trees: spare families

A source's own trees are its family 0. Its three spares are the same trees with other roots, which lie
at these fractions of each side from the source, rounded down. A fourth axis repeats x.

| family | x | y | z |
|---|---|---|---|
| 1 | 1/4 | 1/2 | 3/4 |
| 2 | 1/2 | 3/4 | 1/4 |
| 3 | 3/4 | 1/4 | 1/2 |

A root that falls on the source or on an earlier root is left out, so a tiny torus has fewer spares.

### The trees: literature

Independent trees for reliable broadcast go back to Itai and Rodeh, *The multi-tree approach to
reliability in distributed networks* (1988). For products and tori see Obokata, Iwasaki, Bao and
Igarashi (1996), and Tang, Yang, Wang and Chang (IEEE TC, 2010). The rules here were derived for
this project, not taken from those papers.

### The model

    build/bin/toruscast-lab stalls                        # the first three tables
    build/bin/toruscast-lab stalls --tables liars         # the fourth; about ten minutes of CPU
    build/bin/toruscast-lab stalls --shape 8x8x8 --tables boxes,liars --confirm 0    # no simulator

These commands run [the model](../src/rollcall/outage.h) behind `toruscast check --without`. It knows the trees and the majority rule, and treats every fault as a missing vote.
They also play a sample of the cases on [the simulator](../docs/development/testing.md), where exactly the same nodes must stall.

- Three faults stall a node only if all three are its own neighbours, or the controller's.
- With 27 dead nodes and two liars at random, 2.5% of 20,000 placements stalled anybody.
- A torus with a side below 6 has little room round a dead box. On 4x4x3, 19 of 128 placements of a box stall somebody.

[The journal](where-the-spare-roots-lie.md#who-stalls-in-full) has the whole tables.
