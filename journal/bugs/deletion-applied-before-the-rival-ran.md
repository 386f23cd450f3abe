# `delete --wait applied` succeeded while the deleted value stayed

**How it showed.** Two controllers had one key, and it was deleted on one. The command exited 0, though the program rejected the other's value and kept the deleted one.

**Found by** an independent test of the connectors.

**Cause.** `apply` reported success as soon as it had chosen the rival's value to run in the deletion's place.

**Fix.** The deletion gets the result of that run, and of each retry. `CURSOR.accepted` tells a later `apply` that the program still holds the deleted value.

**Cost.** The wait lasts until the rival's value has run.

**Test.** `test_a_deletion_has_failed_until_the_rivals_value_has_taken_its_place` in `tests/cluster/test_apply_reports.py`.
