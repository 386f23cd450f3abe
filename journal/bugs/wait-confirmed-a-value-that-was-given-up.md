# `--wait all` confirmed a node that had never had a large order

**Found by** an independent check of clients' requests against the promises.

**How it showed.** The node was off while later values displaced the order. It gave the value up, and the command said 27 of 27.

**Cause.** A node's report left out only the values that it was still fetching, and in a survey's round not even those.

**Fix.** Every report's range begins above the last value that was evicted or given up. For an earlier seq the node looks at that one message.

**Cost.** A read of one entry for each round that names such a seq.

**Test.** `test_a_node_does_not_confirm_an_order_whose_value_it_has_given_up` in tests/cluster/test_value_evidence.py.
