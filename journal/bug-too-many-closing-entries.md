# After 512 failed starts in a row a controller never recovers by itself

This bug is open. It loses nothing, and now has a way out.

**How it showed.** In the simulator three neighbours answered each of 522 starts, and staged nothing. The other three staged each closing entry, up to their window of 512.
Once all were mended, no further closing entry fitted, and the controller stayed `recovering`.

**Found by** a review, and then shown in the simulator.

**Cause.** Each start must adopt the last one's closing entry, which may be committed for all that it knows, and adds its own. Only a certificate for the newest commits them.

**Fix.** None yet. `status` names the case, and a revocation ends it. We weighed three fixes on paper. A wider window only moves the limit. Dropping an empty entry is as unsafe
as dropping any other, since a node may have decided it. And sealing no closing entry until a majority has staged the tail needs a new frame, and does not help when they stage and cannot vouch.

**Cost.** None.

**Test.** `tests/sim/many_restarts_test.cc`, of which `KnownIssueOfManyRestarts` is expected to fail.
