# A deletion stayed failed after it had run

**How it showed.** A deletion failed, and the node forgot it. `apply --deletions` then ran it, and `applied` still gave the failure.

**Found by** an independent test of `apply`.

**Cause.** The retry is reported under the last seq that the node has forgotten. The result under the deletion's own seq came first.

**Fix.** A later success that covers the key's deletions replaces that failure in the answer.

**Test.** `test_one_that_has_failed_and_is_forgotten_succeeds_once_it_has_run` in `tests/cluster/test_apply_reports.py`.
