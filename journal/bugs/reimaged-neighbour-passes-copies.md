# A compromised controller alone split healthy nodes through two neighbours that had been reimaged long before

**How it showed.** The controller named a head of 2^64 - 1, so a reimaged neighbour never stopped saying that it *forgot*. Such a neighbour passed the controller's plain copies on unchecked.

**Found by** a review, in the simulator.

**Cause.** Only the controller's word ended *forgot*, and the relay trusted a controller for as long as it lasted.

**Fix.** No neighbour passes on an unconfirmed copy any more: see [mended-faults.md](../mended-faults.md). And *forgot* now ends [without the controller](neighbours-replaced-in-turn.md).

**Cost.** If every node but the controller is reimaged, two neighbours must be seeded.

**Test.** `ReimagedAcceptor` in `tests/sim/mended_fault_test.cc`, and `lost-disk-passes-copies-on` in the model.
