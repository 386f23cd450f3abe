# A retry was refused when its connection was evicted, and its first try was then delivered

**How it showed.** A controller lacked its majority, and blocked publishers piled up to the limit of 1,024. A waiting retry was evicted with *refused*.

**Found by** an independent tester.

**Cause.** An eviction refused the waiting publish without a look at its id.

**Fix.** A publish that is turned down unread is refused only if its first bytes show that it has no id. Otherwise it is *unknown*.

**Cost.** A first try with an id, or with a key of about 500 bytes or more, is also *unknown* there.

**Test.** `SharedMemory.test_a_retry_that_is_evicted_is_not_refused` in `tests/cluster/test_crowds.py`.
