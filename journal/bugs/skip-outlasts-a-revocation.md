# A skip that a compromised controller had provoked outlasted its revocation

**How it showed.** A compromised controller and one neighbour committed 200 entries at three honest neighbours only, and said that nothing before the last was kept. A node that was told to skip was `ready` after the revocation,
and gave the attacker's value although the clean controller had published another. If every node had skipped, the clean controller stayed `recovering`.

**Found by** an independent tester.

**Cause.** A skip may go as far as an entry that is committed and yet decided nowhere. It was logged, and the fence voided only entries. So the node waited far past the clean stream's head, and took that for having caught up.

**Fix.** There are three rules.

- A start takes back a skip or leap that reaches past the fence, unless an entry of the present generation follows it, decided or staged. Nothing was delivered after such a gap, and whatever was staged after it is void. So nothing is lost,
  and the node is like one that has only been away. A checkpoint records this before the node speaks.
- Nodes get the fence one by one, and the others would make them skip or leap again. So an extent now names its sender's generation. If that is an earlier one, and the extent reaches past the fence, it counts as silence.
  Silence is never evidence, neither for a gap nor for having caught up. A `forked` node names generation 0. So only liars' trees can name a void entry to a node that has the fence, and they are too few to make a head.
- A node is not `ready` before it has decided the entry at which its gap ends. A gap never ends past the head, so that entry exists unless the controller is compromised.

The same attackers can still make nodes [refuse `get` for other controllers' topics](old-config-after-a-skip.md) until the revocation.

**Cost.** The log's format is 14, and 11 to 13 are still read. An extent of a revoked controller's stream is 2 bytes longer. A node that has missed a revocation, skips past the fence, and restarts before its next entry, needs consent again.

**Test.** `ProvokedGap` in `tests/sim/compromised_controller_test.cc`, `Gap.ANodeIsNotReadyBeforeItHasDecidedAnEntryAfterIt`, and `StoreTest.ASkip*`.
