# A controller without state could not be given a good seq in a stop

**Found by** a model that had not written the code, by following the guide on revocations.

**How it showed.** `good-state` said that the node had no state, and `init` takes only its receipt. So the controller's acknowledged orders from before the attack failed with the code 77.

**Cause.** The good seq had come to cover orders too, but the receipt still vouched only for a table.

**Fix.** A node that has the fence's entry and no table of that source prints the receipt. The guide already asks for more than half of the nodes.

**Test.** `RevokedState.test_a_controller_without_state_can_be_given_a_good_seq_for_its_orders`.
