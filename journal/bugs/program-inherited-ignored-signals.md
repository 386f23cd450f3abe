# A program could hang only under systemd

**How it showed.** A pipeline under `apply` could not end by SIGPIPE if `apply` had been started with that signal ignored, which is systemd's default for a service.

**Found by** trying what public bug reports of other programs describe.

**Cause.** `apply` reset the signal mask for its program, but an ignored signal also outlasts exec.

**Fix.** Every signal gets its default action first.

**Cost.** About sixty system calls for each run.

**Test.** `Runs` in `tests/cluster/test_after_a_repair.py`.
