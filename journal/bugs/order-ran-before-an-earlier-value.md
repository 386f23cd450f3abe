# An order ran before an earlier value of its controller

**How it shows.** `apply` began an order although the program had not been given a value that the same controller had published before it. A job could so start on an old routing table, or after a reboot on none. No order ran twice, and none was lost.

**Found by** the first 250 seeds of `toruscast-lab sim --apply`, four of which failed in this way. No test on real daemons had shown it. There were two causes.

## A listed change paid for a later one

`OwedValues` kept only the first seq from which a key was owed, and dropped the key once that seq had been listed and no turn was to come.
The subscription can tell of a change after a listing has, and while the key's turn for it runs. If it then told of a second change of the key, and the turn ended before the next listing, both changes were dropped.

A key's debt now has its last seq too, and is dropped only once that has been listed (`tests/apply/owed_values_test.cc`).

## A revocation freed all orders

A topic's state waits for the orders from before the topic became state. So that the two could not wait for each other, no order of any controller was held meanwhile.
But the successor of a revoked controller also begins to keep its topics anew. An `apply` that started behind such a revocation therefore held no order until it had read past the successor's start.

| way | what became of it |
|---|---|
| Recognise a successor, and expect no last orders of it. | The node's description does not say whether the topic had orders between the cursor and the fence. |
| Free the orders only once a last order has been read, or if reading has stopped. | One seed in 1,200 still failed, because a gap had stopped the reading. A full queue does the same. |
| Free the orders only once a last order has been read. If reading has stopped, let the state go first, and hand it all over again should a last order follow. | We chose this. |

While an order from before a topic became state is really waiting, other orders still do not wait for that topic's values.
