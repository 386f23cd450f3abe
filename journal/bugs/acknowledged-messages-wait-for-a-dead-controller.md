# Acknowledged messages reached no node while their controller stayed down

**How it showed.** Four neighbours took three messages, and two were late. The controller died. Then either one of the four had sent MACs that were bad for the late two,
or the power failed and one of the four did not come back. No node delivered the messages.

**Found by** an independent tester. The documents had listed it as a limit.

**Cause.** The acceptors could finish an entry only with four statements, and one that lacked the entry could not add its own.

**Fix.** A leaderless acceptor that sees three statements fetches the chain and vouches for it, under the same rules as for a late `Lead` and `Accept`. A trial patch did
that on the signature alone, which let three liars with the signing key forge. The last entry must now bear the controller's [countersignature](stolen-signing-key.md).

**Cost.** None while a controller leads. Such messages wait for a few rounds of gossip, of a second each.

**Still open.** If the controller got promises in a restart and died again before it committed anything, the acceptors may not vouch for older entries. An acceptor cannot tell that from a run that is alive,
has passed those entries over and is committing a rival with the help of two liars. Only a new leader can settle that, and the acceptors do not elect one.
Nothing is lost: the messages are delivered once the controller, or a replacement on an empty disk, has started. `KnownIssueOfADeadController` shows it.
Since restarted acceptors catch up with each other, [this takes no fault but the controller's](promise-strands-acknowledged-messages.md).

**Test.** `tests/sim/late_accept_test.cc`.
