# Dropping level 1

## The problem

Three known issues existed only at level 1: a retry that was wrongly acknowledged, a twelfth topic that could not be taken over, and a cursor that other users could put in doubt.
Each was there because a node of 0.2.0 might be a neighbour. About a dozen branches in the proposer, the validator, the fence, the cursors and the commands chose between the two levels.

Two kinds of node still start on a manifest of level 1, and at the start they look alike. One is a reimaged node, whose host has only the first manifest. The other belongs to a site that stops 0.2.0, installs the new package and starts again.

## The options

They were weighed by reading the code, and only the last was built.

| option | why not |
|---|---|
| Refuse to start at level 1. | A reimaged node could never fetch the rise. |
| Start, but serve nothing until the rise. | A push travels in a controller's stream, so the rise would need a second stop. A site that had only installed a package would be down until it found its site key. |
| Let the sentinels certify a rise unasked, like a fence step. | It takes a new kind of unsigned change, and the site's folder could not tell that a version had been added. |
| Keep writing level 1's formats, and delete only the guards. | The entries would have no settle note, so the wrong answer would stay. |
| **Work at level 2 under a manifest of level 1.** | Chosen. `Settings::level` is never below 2, so no code that runs a node asks about level 1. |

## What that needs

**No older neighbour.** The Hello names levels 2 and 3. A node of 0.2.0, or of 0.3.0 at level 1, therefore refuses the link, and a roll over such a cluster ends at its first batch. A reimaged node of 0.3.0 is refused too, but it is handed the rise in the handshake.

**No other change.** The history is replayed at each start, so a version of level 1 must keep its old rules, and the twelfth topic with them. A cluster at level 1 therefore takes only the rise. That goes to level 3, since 0.3.0 refuses a settle note under a version of level 1 and would stall on such a log.

**No way back, but only once it matters.** The first idea was to write the mark `level-3` at the start. That would have trapped a reimaged node of a cluster at level 2, and the first batch of a mistaken roll.
The second was to write it with the first entry that has a note, which misses a fence with findings. It is now written when a quorum of the sentinels state that they have no newer manifest. A controller waits for the same before it takes a publish.
The mark is not ordered before each node's first such entry. A single node may lack it, but 0.3.0 cannot gather a quorum again. The mark `level-2` is written at the start, since 0.2.0 would take a note for damage.

## The cost

A site at level 1 that must revoke a controller signs two changes, and the rise comes first. After a mistaken roll, a node of 0.2.0 goes back to 0.3.0 and not to 0.2.0.
