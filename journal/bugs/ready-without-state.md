# A replaced node said `ready` before it had any state, and replacing all nodes in turn lost values for good

**How it showed.** Nine nodes with 4,096 keys of 60 KB were replaced one at a time, each as soon as the last was `ready`, as the runbook says. Afterwards 355 keys were on no disk.

**Found by** an independent tester.

**Cause.** A node's state was made of its streams alone. [An earlier fix](missing-state-said-ok.md) had mended only `check`.

**Fix.** A node is `catching-up` while it lacks rows or values of any controller. `status`, the log and systemd all take that from `Assembly::status`. Each source's own state is unchanged, so `get` goes on with the keys that are there.

**Cost.** A replacement takes as long as its state does. If values are lost everywhere, no node is `ready` until the topic is dropped. A false fingerprint [had the same effect](one-controller-kept-all-unready.md). They deliver as usual.

**Test.** `test_check_and_the_metrics_show_state_that_is_still_missing` in `tests/cluster/test_state.py`.
