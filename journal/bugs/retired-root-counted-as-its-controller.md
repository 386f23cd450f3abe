# The root of a retired source's trees was taken for its controller

**How it showed.** A renumbering moves a removed source's trees to the node of a running controller. Three rules then applied to the wrong node:

- That node skipped the retired source's messages without `skip-gap`, as only a controller may in its own stream.
- It was no witness of that source's state, so it and one neighbour could not bring the state back. The host that had really run the source did count, although it may be compromised.
- In a roll call from that node, the retired source's empty list of forged copies could replace the running source's list.

**Found by** an independent review of renumbering, by reading. The first two cases were then shown on real daemons, but for the former host, and the rest in unit tests.

Later, `check` and `force-recovery --if-stalled` were found to take that node for the retired source's controller too. `RecoveringRoot` in the first of the tests below shows the latter.

**Cause.** `Controller::node` meant both the root of the trees and the host.

**Fix.** `Controller::host()` follows a retired source's host through renumberings by its node key, and the witnesses leave that node out. A removed source's root needs consent to skip. A roll call adds up the sources of one root.

**Cost.** A reimaged root that is past retention needs `skip-gap`, like any node. A former host that gets a new node key in the very stop of a renumbering counts as another host from then on.

**Test.** `tests/cluster/test_retired_roots.py`, `tests/adoption/former_host_test.cc` and `tests/rollcall/report_test.cc`.
