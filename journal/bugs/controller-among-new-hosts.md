# After a renumbering, a controller among new or long absent hosts stayed `recovering`

**How it showed.** A torus grew from 3x3x3 to 3x3x6 by the documented steps, after retention had trimmed the logs. The controller's place was among the new hosts. Those never learnt where the stream now begins, and `skip-gap` had nothing to skip.
The same happened among hosts that had been off for longer than retention.

**Found by** an independent tester.

**Cause.** Every tree begins at a neighbour of the controller, and a neighbour with a sound disk passes on only as much of the controller's claim as its own log or other trees bear out.

**Fix.** The bug was in the steps. [They](../../docs/guide/renumbering.md) now seed such neighbours before the new epoch starts, which is safe because no promise outlasts an epoch. If that is left out, the controller's `status` says so, and they can be seeded then.

We did not let a neighbour that is behind the receipt pass the claim on, as one that has lost its disk does. A compromised controller could then give all the trees a false floor, and nodes with `skip_gaps` would skip to it.

**Cost.** One more step, for up to six hosts for each controller.

**Test.** `test_growing_the_torus_around_a_controller_whose_stream_has_been_trimmed` in `tests/cluster/test_site.py` follows the steps. It fails if that one is left out.
