# A retry was refused, and its first try was then delivered

**How it showed.** A publish with an id was blocked by a busy controller. Its caller tried again with `--max-wait`, and was told *refused*. The first try was later delivered on every node.
A caller that trusts *refused* would send the job again under a new id, and it would run twice.

**Found by** an independent tester.

**Cause.** The controller knows only the ids that it has admitted. The first try was still unread in another connection.

**Fix.** A publish with an id that runs out of patience gets *unknown*. The daemon cannot look for the id in the other connections, since it may lie deep in a pipeline.

**Cost.** A client that uses both ids and `--max-wait` must retry to learn the outcome. Without an id the answer is still *refused*.

**Test.** `test_an_impatient_retry_is_not_refused_while_its_first_try_waits` in `tests/cluster/test_crowds.py`. The test in `test_back_pressure.py` demanded *refused* for publishes with ids.
It now gives every other one an id, demands the right outcome for each kind, and still demands that none of them uses a seq.
