# A C++ subscriber that polled `fd()` slept at a large value

**How it showed.** A node found a large value's file damaged, and fetched it again. A subscriber that waited in `poll()` got neither that message nor any that it had already buffered, until something new was published.

**Found by** a model that had not written the code.

**Cause.** `next()` timed out while it held a delivery whose value was still coming. That wait is on a second connection, so the subscription's socket never became readable.

**Fix.** `fd()` is now an epoll descriptor over the socket and a timer. While a value is awaited, the timer makes it readable after 100 ms, and later messages do not. It keeps its number, so a program can register it once.

**Cost.** A subscriber that calls `fd()` has two more descriptors.

**Test.** `test_a_subscriber_that_polls…` in `tests/cluster/test_value_readers.py`.
