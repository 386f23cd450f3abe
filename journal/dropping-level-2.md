# Dropping level 2

## The problem

At level 2 the sentinels did not say what they had whole. So a controller had a second way to judge its acknowledgements, by watching outages and trims, and a takeover had a second way to judge its copy. Five more services asked for the level before they acted. All of that existed only so that 0.3.0 could be a neighbour.

## The options

They were weighed by reading the code, as [for level 1](dropping-level-1.md).

| option | why not |
|---|---|
| Write level 3's entries under an older manifest too. | Release 0.4.0 refuses such an entry if it names a version below level 3. In a mixed cluster with such a history, a compromised controller could then have an entry delivered by some nodes only. |
| **Speak level 3 on the links, and give each entry the formats of the version that it names.** | Chosen. It keeps five lines in the proposer. |

The Hello names levels 3 and 4, so a node that runs at level 2 refuses the link. The mark `level-3` is written at the start. That made the late mark for level 1 needless, and it is gone. Release 0.4.0 can read all that this release writes under an older manifest, so a mistaken roll is undone by installing 0.4.0.

A controller's file `unsettled-trims` may have been saved by an older release during an outage. That flag is still read, and makes the controller doubt all that it sent since.

The subscriber's second try for a daemon of 0.3.0, and the two fields of a cursor's name that only 0.3.0 read, went too.

## The cost

A cluster at level 2 rolls 0.4.0 and raises its level first, or stops once.

## The checks

`test_samples.py` opens what each release has stored, and two of its samples are of 0.4.0, with approvals. One of those had its power cut under pipelined orders and state. `make upgrade-test` rolls from 0.4.0's programs forward, back and forward again, with state, approvals and logs that trim all the time.
