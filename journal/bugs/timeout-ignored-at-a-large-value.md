# `next(timeout)` blocked for five minutes at a large value

**How it showed.** If the daemon was paused just when a subscriber came to a large value, `next()` ignored its timeout and then raised an error. That was so in C++ and in Python.

**Found by** a model that had not written the code, by reading.

**Cause.** The node hashes a value before it opens it, so that request had five minutes of its own.

**Fix.** The request now outlasts the call. `next()` returns at its timeout, and the next call goes on waiting for the same answer. `Subscriber::fd()` and the asyncio client follow that connection meanwhile, which replaces a timer in the one and a thread in the other.

**Cost.** `next(0)` may return nothing while the node checks a value, where it used to wait. `get` still allows five minutes for that check.

**Test.** `test_a_timeout_holds_while_the_daemon_does_not_open_a_value` in `tests/cluster/test_value_readers.py`.
