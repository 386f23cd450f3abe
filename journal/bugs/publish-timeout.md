# `publish --timeout` did not hold on a paused daemon

**How it showed.** With `--max-wait` a timeout of 1 s took 30 s, and with `--wait` 5 s. Neither printed its line of JSON.

**Found by** an independent tester.

**Cause.** Those options ask the daemon something before the message is sent, outside the deadline.

**Fix.** The deadline covers that too.

**Cost.** None.

**Test.** `test_a_timeout_holds_on_a_paused_daemon` in `tests/cluster/test_clients.py`.
