# Two errors did not say what to do

**How it showed.** Against a daemon of an earlier release, `check` printed the JSON library's exception. On a controller whose neighbours were still catching up, `force-recovery` said only "nothing to force".

**Found by** a review.

**Cause.** A field that a status lacked was not expected, and one refusal served every case.

**Fix.** The commands say that the daemon is of another release. A controller that is recovering says that its neighbours must be forced first.

**Cost.** None.

**Test.** `test_a_status_of_another_release_is_named_as_that` in `tests/cluster/test_daemon.py`, and the first test of `Restart` in `tests/cluster/test_consensus.py`.
