# `get --source 010` gave the value of controller 8

**How it showed.** With a number cut from a host name such as `cn010`, `get` exited 0 with another controller's value.

**Found by** an independent tester.

**Cause.** CLI11 reads a leading zero as octal.

**Fix.** Every option that takes a whole number reads it in decimal.

**Cost.** None.

**Test.** `test_a_number_with_a_leading_zero_is_decimal` in `tests/cluster/test_clients.py`.
