# One local user could keep all others' longer requests from being read

**How it showed.** A user who could only read held 44 subscriptions with long lists of topics, and read them. Root's `get` of a long key had no answer in 30 s. A user who could publish one topic
added connections that did not read their answers, and root's routing table was then not admitted. `check` said OK.

**Found by** an independent tester.

**Cause.** When a request waited for memory, the daemon chose one client, and left it alone if it had been active within a second. A subscriber that is sent messages is always active. So it kept its list,
and shielded the stalled clients behind it.

**Fix.** The choice is now among the stalled clients. While the lists take more than a quarter of the shared memory, it also includes every subscriber that has a long one.
A second tester then filled that half with small unfinished requests that never stalled. So a request that has arrived whole may now use three quarters.
A user who may publish could still fill those in the same way, since its unfinished requests had the same limit. They now have five eighths.

**Cost.** Such a subscriber can be disconnected although it reads. It can resume. Publishers can have 14 of the largest requests unfinished at once, where they could have 17.

**Test.** `test_busy_subscribers_with_long_lists_keep_no_request_out`, `test_a_whole_request_does_not_wait_for_unfinished_ones` and `test_a_whole_request_does_not_wait_for_publishers_that_never_stall` in `tests/cluster/test_crowds.py`, and `ABusyClientDoesNotShieldAStalledOne` in `tests/daemon/eviction_test.cc`.
