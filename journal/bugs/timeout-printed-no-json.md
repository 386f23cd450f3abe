# `publish --json` printed nothing at a short timeout

**How it showed.** With `--to` and `--timeout 0.001`, the command exited 1 with "the connection was lost", and without a line of JSON.

**Found by** an independent test of acknowledgements.

**Cause.** The timeout shuts the connection down. The question about the targets, which comes before the message, then threw.

**Fix.** That is answered as any other timeout is.

**Test.** `test_a_timeout_at_any_step_is_answered_in_json` in `tests/cluster/test_apply_reports.py`.
