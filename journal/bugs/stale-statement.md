# Two liars completed a certificate with the statement of a neighbour that had lost its disk and caught up

**How it showed.** In a scripted world, two of an honest controller's neighbours vouched for an entry. One was restored from a backup, and caught up with the four that lacked the entry. The controller restarted, passed the
entry over, and committed another. Then two of those four began to lie. They said `Accepted` of the first entry, listing the nonce of the restored neighbour's earlier run, and so had four statements that agreed.
A healthy neighbour took that certificate, and put the entry into its tree. With the other holder and the liars that makes four trees, for an entry that had lost. There were never more than two faults at a time.

**Found by** a review of the argument for catching up, which took a peer that is honest when it answers to stay honest.

**Cause.** Only the authors of a certificate had to agree on their nonces. Its reader did not compare them with its own.

**Fix.** An acceptor counts a statement only if it is of the run of its author that the acceptor itself knows, as it already did for a `Release`. A neighbour that has caught up has told its new nonce to four of its five peers,
and a peer that restarts learns no earlier one. So one honest acceptor at most can still take such a certificate, and with two liars that is three trees. If one of the four took the certificate before it answered, the
restored neighbour was still a fault when the statements were made. Then two of the other three authors were honest and locked, and it has covered one of them.

**Cost.** A certificate is of no use to an acceptor that has heard of a later run of one of its four authors, or of none. The acceptors then make a new one, as they do after a power cut, which can take a round of gossip.
If a later start of the controller has had their promises and died, too few may be [free to do so](promise-strands-acknowledged-messages.md) until it is back.
The one peer that was not heard can still vote for the entry that has lost. While the two liars go on, that can stall the stream, but cannot split it.

**Test.** `StaleStatement` in `tests/sim/stale_promise_test.cc`, and the planted bug `statements-outlast-their-run`.
