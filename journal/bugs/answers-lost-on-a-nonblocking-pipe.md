# A late reader of a non-blocking pipe lost output

**How it showed.** `publish --jsonl` published 12,000 orders, answered 2,769 and exited 1. `subscribe` and `get --prefix` were cut short too.

**Found by** trying what public bug reports of other programs describe.

**Cause.** stdio drops what a write does not take at once.

**Fix.** The command replaces `stdout` and `stderr` with streams that wait. Clearing `O_NONBLOCK` instead would change the pipe for the caller too.

**Cost.** None.

**Test.** `tests/cluster/test_late_reader.py`.
