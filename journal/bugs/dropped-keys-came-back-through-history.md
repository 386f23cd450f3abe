# A dropped topic's keys came back through `history` and `rollback`

**How it showed.** A topic left `state_topics` and was added again. `rollback` then published a value from before.

**Found by** an independent test of rollouts.

**Cause.** The client read the log without regard to the entry from which the topic is kept.

**Fix.** The daemon marks such messages, as it does [withheld ones](rollback-restored-a-withheld-value.md).

**Test.** `test_it_brings_back_no_key_of_a_dropped_topic` in `tests/cluster/test_rollback.py`.
