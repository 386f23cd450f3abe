# `check` passes beside a stuck stream

**Open.** It is known issue 45.

**Found by** the independent check of the promises.

**How it shows.** A controller and three of its neighbours are off, and the other three have its last entry. Three trees name that entry, and it takes four. On the other nodes `status` calls the stream stuck, and `check` names the stream but exits 0. The promise M4 says that it is CRITICAL on a stuck node.

**Cause.** `check` counts a stuck stream only if the node is not ready on it. Every node has all that is settled, and so is ready.

**Why it is not fixed.** Slurm drains a node that fails `check`. One dead controller would then drain the whole cluster, which Q2 forbids. The two promises cannot both hold as worded. Since an acknowledgement now means settled, such a node lacks no message that was acknowledged by default.

**Test.** `tests/cluster/test_stalled_stream.py` is expected to fail. So is `check_as_worded` in the independent check.
