# `check --without` missed a lost quorum

**How it showed.** Two sentinels ran but logged nothing. `check --without` said OK for a plane, and once that was stopped no publish was acknowledged.

**Found by** a model that had not written the code, on real daemons.

**Cause.** It counted every sentinel that was not dead.

**Fix.** It counts only those that `status` calls working and the roll call does not find stuck. The first alone was not enough, since `status` takes some seconds to notice.

**Test.** `tests/cluster/test_planned_stops.py`.
