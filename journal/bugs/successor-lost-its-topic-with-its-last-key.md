# A successor lost its topic by deleting its last key

**How it showed.** At level 2, after its good seq was withdrawn, the deletion was answered *unknown* and the topic had no owner. `take-over --accept-risk` then brought an earlier owner's deleted keys back.

**Found by** an independent test of standbys.

**Cause.** Its term record was withheld, and counted only while a later key in force vouched for it. It wrote a new record only at level 1, for the sake of 0.2.0.

**Fix.** It renews its term at every level, before it takes a publish.

**Cost.** Two messages.

**Test.** `tests/cluster/test_successors_term.py`.
