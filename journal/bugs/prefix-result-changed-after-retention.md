# With `--prefix`, a result changed once the log had trimmed the message

**How it showed.** With two `apply`s that shared a topic by prefix, `succeeded` became `not-begun`, or `failed` with 65 for the other one's gap.

**Found by** a model that had not written the code, on real daemons.

**Cause.** Only the log had the key. Without it, every `apply` with a prefix was taken to owe a result.

**Fix.** A report carries the key, so the store notes then that no other `apply` owes a result. It also saves each `apply`'s filter, which a restart used to forget.

**Cost.** The results file has a new kind of record, which 0.4.0 passes over.

**Test.** `AnotherPrefixesGapsAndFloodsChangeNoResult` and `RandomOrders` in `tests/results/order_status_test.cc`.
