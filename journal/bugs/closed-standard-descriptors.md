# `apply` died at its first warning if it was started with its standard descriptors closed

**How it showed.** Started with `>&- 2>&-`, `apply` died of SIGPIPE when it came to an expired message.

**Found by** an independent tester.

**Cause.** Its socket got the number 2, and the warning went to the daemon. The daemon's own files and sockets could take those numbers too.

**Fix.** Both programs first open `/dev/null` in the place of any of the three that is closed.

**Cost.** None.

**Test.** `test_no_file_or_socket_takes_the_place_of_a_closed_standard_descriptor` in `tests/cluster/test_clients.py`.
