# `apply` fell ever further behind beside many controllers

**How it showed.** On a loaded cluster, an `apply` that took ten messages a second, half of them values, started its orders 5 to 8 s late, and later the longer the load lasted. With the same messages as orders it took 0.2 s.

**Found by** a model that had not written the code, with the lab's readers.

**Cause.** A busy daemon answers its clients once in a turn, which takes 10 ms on a large cluster. `apply` listed the changed keys of one controller after the other, each on a new connection. It did so every second for each topic, and again before each value, to look for a rival. With 40 controllers that is 0.4 s or more each time. Our first guess, that it waited for busy keys to settle, was not the main cause.

**Fix.** `client::try_list_keys` sends all those questions at once. They are the same questions, asked at the same point, so old daemons answer them too. The daemon gives such requests half a millisecond in each turn, so it now judges only the stream that a question names, and no longer all of them.

**Result.** On 25 nodes with 20 controllers and turns of 10 ms, the typical order started after 116 ms in place of 2,014, and a value was installed after 178 ms in place of 2,300. That is one run each, and includes the cheaper statements and tables. As orders, the same messages took 73 and 86 ms.

**What remains.** `apply` fetches one value at a time, and a key whose newest value has yet to settle makes it wait for that. So several keys that each change faster than they settle cost one such wait each.

**Test.** `tests/cluster/test_apply_round_trips.py`, which fails on 0.4.0.
