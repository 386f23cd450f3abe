# A repaired liar's copy helped a later liar and a compromised controller to split the nodes

**How it showed.** The copy waited in honest lanes. Ten minutes later it and a second liar's copy confirmed the controller's plain copy.

**Found by** a review, and by seed 3025 of the simulator.

**Cause.** An undecided copy outlived the link that had brought it.

**Fix.** A tree's undecided copies are retracted when a link on their path falls: see [mended-faults.md](../mended-faults.md). What the liar told the controller is void once it has a new key, and it then [catches up](old-disks-split.md).

**Cost.** One frame for each node that holds such a copy, when a link falls.

**Test.** `RepairedLiar` in `tests/sim/mended_fault_test.cc`, and `copies-outlast-their-link` in the model.
