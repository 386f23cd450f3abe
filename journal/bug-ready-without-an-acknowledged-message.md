# With a controller and two of its neighbours down, every node said `ready` and `get` gave a replaced value

**How it showed.** A table was acknowledged when just four neighbours had it, and then the power went. All came back but the controller and two of those four. All 24 nodes said `ready`, and gave the old table for as long as the test ran.

**Found by** an independent tester.

**Cause.** A neighbour without its controller said that the stream ended with its decided log, although it had vouched for a later entry. Three faults may stall a stream, but must not make an answer wrong.

**Fix.** Such a neighbour claims no end while two other trees are broken, so no node hears a majority. Each extent now says whether its tree is unbroken. In the tester's case every `get` was then refused.

Two attempts failed. A neighbour that stayed silent until three others lacked its entry let a compromised controller keep every node unready with two rival entries. A neighbour that claimed the entry as its head
needed no new field, but the spare trees then went on reassuring the nodes, and a lying controller could use that claim to confirm a false head.

**Cost.** An extent has one more byte. While a controller is down or recovering and two more nodes break its trees, one undecided entry can keep every node from being `ready` for that source, even if it was never acknowledged.
With eight links it takes three more nodes, so two can still hide an entry there.

**Test.** `HiddenMessage.*` in `tests/sim/crashed_controller_test.cc`.
