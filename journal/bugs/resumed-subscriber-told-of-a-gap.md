# A subscriber that was resumed by hand was told of a gap that it had not missed

**How it showed.** A plain `Subscriber` had no message of its own for one retention. One that was made from its `resumption()` or `after` was told of a gap.

**Found by** a review of [the fix for reconnecting subscribers](gap-that-was-never-missed.md).

**Cause.** Its place moved only with a delivery.

**Fix.** Every subscriber asks for Progress frames, and the switch between the two kinds is gone.

**Cost.** One more frame for each delivery, as measured on that page. `toruscast subscribe --after` still begins where its user says, and reports what has been trimmed since.

**Test.** The second of `tests/cluster/test_hang_ups.py`.
