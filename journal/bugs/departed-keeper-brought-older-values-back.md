# Removing one of two keepers brought the other's older values back

**How it showed.** The second keeper of a topic that needs approvals had replaced a table and deleted a key. Once it was removed from the inventory, `get` gave the first keeper's older values, and `apply` installed them.

**Found by** a model that had not written the code, on real daemons.

**Cause.** The gate forgot the ranks of a controller that no longer had the topic.

**Fix.** A removed controller's table stays on every node, so its ranks go on counting. A controller that only loses the topic drops its tree, and keeps the highest rank in its stamps. No lower rank counts on the other keepers: see [the decision](../one-verdict-on-approvals.md).

**Cost.** That second case withholds every value that was approved before the former keeper's last change, until it is approved and published again. `config sign` says so first. [Two ways back are still open](lost-ranks-let-an-older-value-back.md).

**Test.** `ApprovalChurn.NoKeeperServesAnOlderValueOnceAnotherHasGone` in `tests/standby`.
