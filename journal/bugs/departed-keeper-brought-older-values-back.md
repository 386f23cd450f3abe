# Removing one of two keepers brought the other's older values back

**How it showed.** The second keeper of a topic that needs approvals had replaced a table and deleted a key. Once it was removed from the inventory, `get` gave the first keeper's older values, and `apply` installed them.

**Found by** a model that had not written the code, on real daemons.

**Cause.** The gate forgot the ranks of a controller that no longer had the topic.

**Fix.** A removed controller's table stays on every node, so its ranks go on counting. A controller that only loses the topic drops its tree, and says in its stamps whether that had any ranks. If so, the other keepers' values are withheld until they are published again: see [the decision](../one-verdict-on-approvals.md).

**Cost.** That second case withholds every value of the topic, and `config sign` says so first. The lost ranks cannot refuse a replay, so a thief on a remaining keeper can publish that keeper's own last value again, and one on the former keeper can deny that it had any ranks.

**Test.** `ApprovalChurn.NoKeeperServesAnOlderValueOnceAnotherHasGone` in `tests/standby`.
