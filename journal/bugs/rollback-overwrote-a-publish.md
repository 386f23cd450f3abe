# `rollback` overwrote a value that was published while it searched

**How it showed.** A key had A and then B. C was acknowledged while `rollback` searched the log for A. It then installed A, and exited 0.

**Found by** an independent test of the clients.

**Cause.** The rollback chose its value by one reading of the key, and made its publish conditional on a later one.

**Fix.** It reads the key's seq before the search, and fails if the key has changed since.

**Cost.** None.

**Test.** `test_a_publish_while_a_rollback_searches_the_log_wins` in `tests/cluster/test_slow_answers.py`.
