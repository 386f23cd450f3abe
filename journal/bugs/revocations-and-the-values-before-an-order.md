# Around a revocation, an order passed its table, or waited for one that could never come

All three were **found by** models that had not written the code, on release 0.4.0. An order waits until `apply` has handed over its controller's earlier values, and in each case `apply` misread what the node's silence meant.

## An order ran before its table

**How it showed.** `apply` was behind while a revocation waited for its fence. The good seq covered a table and the order after it. The order ran on the old table, and the new one was handed over after the fence.

**Cause.** Until the fence the node gives no value of that controller, and `apply` took that for final.

**Fix.** A controller's orders wait while its revocation lacks a fence, and until its keys have been listed again afterwards. The plan can be a second old, so after any listing or missing value `apply` asks the node about revocations again before an order starts.

**Cost.** One more question to the daemon for such an order. Good orders wait for as long as the fence does, if the same `apply` takes that controller's state.

## A successor's orders never ran

**How it showed.** Every key of one state topic was withheld. No order of the successor ran until somebody published on that topic.

**Cause.** The node refused to list such a topic, so that `apply` would say why it waits. But `apply` prints that reason anyway, and a refusal holds orders.

**Fix.** The listing is empty, as it already was on a shared topic.

## A standby's orders did not run while the topic had no owner

**How it showed.** The owner was revoked, and `apply` was restarted before the take-over. It ran no order of the healthy standby, which had never published on the topic.

**Cause.** Without an owner nothing can be listed, so every member of the group counted as having values.

**Fix.** The node names the standbys that have never owned the topic, in a new extension of its reply to DescribeTopics. A former owner's orders still wait.

**Tests.** `OrdersAndValues` and `StandbysOrders` in `tests/cluster/test_apply_in_a_revocation.py`.
