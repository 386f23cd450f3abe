# Placing the sentinels

**The problem.** The [quorum](quorum.md) needs a set of nodes for every shape. Two quorums must share an honest node with a good disk, and a quorum must be left
when a plane and one more node are off. On 16x16x16, sixteen nodes at (i, 3i, 9i) and a quorum of 11 do both. Most tests and benchmarks run on shapes with a side of 3, where they do not:
one plane holds six of the sixteen.

**How many, with a side of 3.** A plane holds a third, so a third and one more must be spare. These are computed:

| sentinels | quorum | two quorums share | so it survives |
|--:|--:|--:|---|
| 15 | 9 | 3 | two liars, and no old disk |
| 18 | 11 | 4 | two liars and one old disk |
| 24 | 15 | 6 | two liars and three old disks, as at the full size |

We took 24. It costs half as many statements again on those shapes, and the fault model then has one sentence for all shapes with three sides of at least 3.

**Listed in the config, or derived from the shape.** A list would let an operator move sentinels before a planned outage. But two lists that differ give quorums that need not meet,
and nothing yet changes all configs at once. So the set is a function of the shape, pinned by a test, and the config holds only the keys, in the `[[peer]]` tables that it already had.
`toruscast init` is therefore the whole migration.

**Where.** Sentinel i lies at the fraction (i × step mod n) / n of each axis, with steps that share no factor with n, so each plane gets its share. On small shapes several round to one node.
Those are moved by exchanging one coordinate with another sentinel, which keeps every plane's count. The tests check all shapes with up to four sides of 1 to 24, and for smaller ranges
that a quorum survives any node with its neighbours, and any box of half of each side.

We did not build a greedy choice of the farthest node. It looks at every node for each sentinel, and `init` asks once for each of 4,096 configs.

**What it costs.** A sentinel's node key is in every config, so replacing it rolls every host. And a config with a wrong `node` or `shape` is now mostly refused for lacking keys, before a neighbour can name the mistake.
