# `apply --key` hands nothing over beside a daemon of 0.3.0

**How it showed.** A host's daemon was rolled back to 0.3.0 while its `apply --key` kept running. That `apply` reconnected for ever and handed nothing over. If the daemon had never left 0.3.0, `check` said OK.

**Found by** a model that had not written the code, on release 0.4.0.

**Cause.** Release 0.3.0 takes a request with a key filter for another protocol and hangs up. `apply` takes that for a lost connection.

**It is open.** `apply` could leave the filter out of its three requests and filter by itself, but that code would serve only a daemon that is two releases old. Use `--key` and `--prefix` only beside a daemon of 0.4.0 or later.

**Test.** `tests/cluster/test_daemon_without_filters.py` is expected to fail. A relay stands in for the old daemon.
