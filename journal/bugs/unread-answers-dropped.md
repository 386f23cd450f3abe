# A `ReconnectingPublisher` threw away answers that had arrived

**How it showed.** A launcher used `send()`, 65,536 other ids passed, and the daemon restarted. Jobs with plain ids then ran twice. With the library's ids, jobs that had run were *unknown*, and the next job was never sent.

**Found by** an independent test of the connectors and the C++ client.

**Cause.** `send()` read no answers, and closed the connection with them unread when it failed. It then sent those messages again. One id that was too old made every message behind it *unknown* too.

**Fix.** Both libraries empty the socket at each send, and take every answer that has arrived before they close a connection. The daemon says when an id is too old for good. That one message is then *unknown* at once, and the others go on.

**Cost.** Two more system calls for each send. In Python a pipelined message took 10.7 to 14.2 µs of CPU, against 8.5 to 11.1, in three alternating runs of 50,000 on a shared machine.

**Test.** `test_answers_that_have_arrived_outlast_the_connection` in `tests/cluster/test_resending.py`.
