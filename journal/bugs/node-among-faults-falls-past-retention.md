# A connected node among three faults falls past retention

This is a limit. [No rule can close it](../skipping-by-default.md#a-connected-node-among-three-faults), and the node now skips by itself and goes on.

**Found by** a test under overload, in one of 19 runs: 27 daemons, logs of 16 MiB, a liar, and ten nodes that were mostly paused.

**How it showed.** Two nodes beside the liar, which were never paused, stopped with `behind-retention`.

**Cause.** A node decides only while four of its six paths work. With three of them through a liar or paused nodes, it stands still or moves in fits, while the rest go on.
The controller sees one of a few nodes that are below the declared rate, and does not wait. In reruns of that load it logged just that of nodes which were never paused: "the reported pace is below `site_bytes_per_s`", "no progress" or "no report".
With a liar and two mostly paused nodes beside it, a real daemon was given up for its pace, and stopped with `behind-retention`. With one paused it got all 1,200 orders. In 15 runs with the faults placed at random, only paused nodes stopped.

**Why it is not fixed.** This is past the budget of two faults, and the controller cannot tell such a node from a liar that claims to be stuck. To wait for it would let one liar stop all publishers, and a bounded log cannot keep a busy stream for it.
[A quiet stream is now kept](stalled-stream-trimmed-by-a-busy-one.md), and [a segment no longer outgrows its part of the history](log-passes-retain-bytes.md). Either may have played a part in the first sighting.

**Test.** `ThreeFaultyNeighbours` in tests/sim/connected_node_test.cc. With two faults the node keeps up.
