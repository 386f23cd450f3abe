# `apply` chose a winner for a key that two controllers had published

**How it showed.** While the program ran an order for 4 s, a second controller published a key that was waiting its turn. `get` refused the key, and `apply` handed over the first controller's value.

**Found by** an independent tester.

**Cause.** `apply` fetched the key only from the controllers that it had listed before the order began.

**Fix.** After it has fetched a value, it lists the other controllers' changes, and takes the key up again if one of them has it. It also reads the clock for its periodic refresh after the orders, and not before.

**Cost.** For each key, one more request for each other controller that keeps the topic.

**Test.** `test_a_rival_that_came_while_the_program_ran_holds_its_key_back` in `tests/cluster/test_apply.py`.
