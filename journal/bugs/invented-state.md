# A compromised controller had `apply` hand over a routing table that no log held

**How it showed.** A controller that may publish only `launch` sent one empty entry. Its stamp vouched for a row that it had
invented, and it served that row and its value to its neighbours. Every node then handed a `routes` message to its program.
The same trick had three more effects. Rows without values kept a replaced node from ever fetching another controller's state.
Large values put 17 MB on every disk in two seconds, under a rate of 100 kB a second. And a row with an old message's hash and an empty
entry's place crashed a node that later repaired its log.

**Found by** two independent testers.

**Cause.** A node took any rows that gave its table the stamp's fingerprint. That rules out a neighbour's lie, but the
fingerprint is only the controller's word.

**Fix.** A node takes rows only from [two independent witnesses](../../docs/guide/current-state.md#witnesses), neither of which is the
controller. Behind that are checks that hold with any number of liars: a value must have its row's topic and key, a row counts as
logged only at its own place, and the sources take turns when values are fetched.

Three other designs were weighed on paper. A node that has missed no entry could refuse all rows, but that leaves a replaced node open.
Acceptors could check each stamp, but one that lacks the table could then not vouch, and its controller would stall. Counting only
neighbours that have the rows themselves is safe, but never fills a reimaged block that is two planes thick, as when the torus grows.
That is why there is hearsay.

**Cost.** `RowsSent` has one more byte. State that survives on only one node no longer spreads by itself. Each layer of a thick
block waits for its neighbours to be asked again, which takes 0.5 to 4.6 s by the size of the table.

**Test.** `tests/state/witnesses_test.cc` runs a torus of couriers, with the liar at every node in turn, on complete and on empty
disks. Its `FalseRow` tests cover the checks behind.
