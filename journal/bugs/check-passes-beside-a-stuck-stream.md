# `check` passed beside a stuck stream

**Found by** the independent check of the promises.

**How it showed.** A controller and three of its neighbours are off, and the other three have its last entry. Three trees name that entry, and it takes four. On the other nodes `status` calls the stream stuck, and `check` named the stream but exited 0. The promise M4 says that it is CRITICAL on a stuck node.

**Cause.** `check` counted a stuck stream only if the node was not ready on it. Every node has all that is settled, and so is ready. That was meant for Slurm, which drains a node that fails `check`.

**Fix.** `check` is CRITICAL for every stream that `status` calls stuck. Whether to drain a node is another question, which the Slurm example now asks with `--ignore-stalled-streams`. Q2 still holds, since the nodes stay `ready` and answer.

We considered giving that state another word in `status`. The two commands would then agree, but nobody who watches `check` would learn that an order waits.

**Cost.** A site that keeps its old health check drains every node in this state. The changelog gives the step.

**A slip beside it,** found by reading. `check` and `force-recovery --if-stalled` took a node for a removed source's controller if it was only the root of that source's trees. So a stall of that stream would have been CRITICAL there, even with the new option. `check --torus` also advised forcing such a source. All now pass over removed sources.

**Test.** `tests/cluster/test_stalled_stream.py`, and `check_as_worded` in the independent check.
