# SIGTERM hung while a reload of the config was blocked

**How it showed.** With a FIFO in place of its config, a daemon that had been sent SIGHUP closed its log on SIGTERM, and then never exited.

**Found by** a review.

**Cause.** The daemon joined the thread that reads the config.

**Fix.** That thread has its own copy of all that it uses. A stop waits a second for it, and then leaves it to the end of the process.

**Cost.** None. A read that not even SIGKILL interrupts still delays the process's exit, as it would for any program.

**Test.** `test_sigterm_does_not_wait_for_a_reload_that_is_blocked` in `tests/cluster/test_daemon.py`.
