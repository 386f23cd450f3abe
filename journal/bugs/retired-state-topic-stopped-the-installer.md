# A retired state topic stopped the installer at a gap

**How it showed.** A node was away past retention while a state topic was retired. Its `apply` took only state topics, and yet exited 1 at every start and asked for `--accept-gaps`. The routes in force were no longer installed.

**Found by** a model that had not written the code, on release 0.4.0.

**Cause.** The node described the topic only as retired, so `apply` had to assume that the gap held its last orders.

**Fix.** A new extension of the reply to DescribeTopics says that the topic was state when it was retired. `apply` then treats the gap as it does on any state topic.

**Cost.** None. Beside an older daemon, `apply` still exits.

**Test.** `tests/cluster/test_retired_state.py`.
