# A reimaged owner took an earlier owner's seq for its own

**How it showed.** While it waited for `skip-gap` on the earlier owner's stream, it met `--if counter=10`, which had been read there, with another value of seq 10.

**Found by** an independent test of revocations and standbys.

**Cause.** It asked its copy of the other's table whether the seq was ambiguous, and that copy was empty.

**Fix.** A condition with a bare seq waits until the node has caught up with each other member since its start.

**Cost.** Such a publish is refused if that takes too long. One that names its source is not held up.

**Test.** The last test of `tests/cluster/test_conditions.py`.
