# `apply --key` handed nothing over beside a daemon of 0.3.0

**How it showed.** A host's daemon was rolled back to 0.3.0 while its `apply --key` kept running. That `apply` reconnected for ever and handed nothing over. If the daemon had never left 0.3.0, `check` said OK.

**Found by** a model that had not written the code, on release 0.4.0.

**Cause.** Release 0.3.0 takes a request with a key filter for another protocol, says so and hangs up. `apply` took that for a lost connection.

**Fix.** At that answer `apply` says that the daemon is too old, lets its runs end, and exits 1. Its orders stay due. It has no way of its own to filter, which would serve only a daemon that is two releases old.

**Test.** `tests/cluster/test_daemon_without_filters.py`, in which a relay stands in for the old daemon.
