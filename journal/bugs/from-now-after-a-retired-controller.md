# `apply --from-now` exited 1 once a retired controller had been deleted from the config

**How it showed.** A new cursor met a gap in the stream of the forgotten controller, at every start.

**Found by** two independent testers, who attacked the fix that reports a gap without waiting for a later message.

**Cause.** The cursor was set only for the sources in the config, but a subscription covers those in the log too.

**Fix.** The cursor is taken from a subscription that begins now.

**Cost.** None.

**Test.** `test_from_now_covers_a_controller_that_only_the_log_still_knows` in `tests/cluster/test_apply.py`.
