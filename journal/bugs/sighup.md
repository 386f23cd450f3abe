# SIGHUP stopped the daemon, and systemd did not restart it

**How it showed.** SIGHUP, which is to reload the config, ended the daemon. systemd counts that as a clean exit.

**Found by** an independent tester.

**Cause.** Nothing handled the signal.

**Fix.** The daemon reads its config again on another thread, and applies the grants, also to the clients that are connected. It logs by name every other setting that differs
from the one in use, and says that those need a restart. A file that is wrong changes nothing. The unit has `ExecReload`.

**Cost.** Keys, controllers and the log's limits still take a restart. Parsing the file briefly takes as much memory as it does at a start.

**Test.** `test_sighup_applies_the_grants_and_names_what_needs_a_restart` in `tests/cluster/test_rights.py`, which needs root.
