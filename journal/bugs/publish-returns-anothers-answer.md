# The C++ `publish()` returned another message's answer

**How it showed.** After a `send()` whose answer had not been taken, `Publisher::publish()` called a refused job acknowledged, and a delivered one refused.

**Found by** an independent test of the connectors and the C++ client.

**Cause.** `publish()` was a `send()` and a `next_answer()`, which gives the oldest answer.

**Fix.** `publish()` knows its message's number, and sets earlier answers aside for `next_answer()`, as the other three publishers already did.

**Cost.** None was measured. Each answer takes one more lock.

**Test.** `test_publish_returns_its_own_answer_and_leaves_those_of_earlier_sends` in `tests/cluster/test_resending.py`.
