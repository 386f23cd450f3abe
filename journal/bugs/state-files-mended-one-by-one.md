# Damaged files of state were mended at one a second

**Found by** an independent test of the log.

**How it showed.** With 150 files zeroed under a running daemon, a `list` that was retried ten times a second was still refused after 45 s.

**Cause.** Damage was found only by a read, and a listing ends at the first value that it lacks.

**Fix.** After one bad file, the node reads all the others, eight in a step.

**Cost.** One more read of the state after each such find.

**Test.** `tests/cluster/test_double_damage.py`.
