# `torus` named a healthy node as lying, long after the liar in its place had been replaced

**How it showed.** A node sprayed copies while the source was idle, and was replaced. When the source next sent, those copies were outvoted, and the new node was blamed.

**Found by** an independent tester.

**Cause.** A planted copy waited in honest lanes until the stream reached its index.

**Fix.** A node [retracts](../../docs/design/protocol.md#retraction-tree_family) a parent's undecided copies when it loses that link, and so does every node below it. See [mended faults](../mended-faults.md). The tester's case then ended with all nodes well.

**Cost.** Undecided copies are sent again after a link comes back.

**Test.** `RepairedLiar.LeavesNoCopyInAnyLaneOnceItIsSwitchedOff` and `RepairedLiar.LeavesNoCopyInASpareFamily`.
