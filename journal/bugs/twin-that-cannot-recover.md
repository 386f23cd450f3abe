# A controller runs twice, and neither copy says `forked`

**How it shows.** A second copy of a controller starts, with the same keys and another address. Both stall, and neither says `forked`.

**Found by** an independent test that checked its record of clients' requests against every promise.

**Cause, by reading.** Only one end of a cable dials. So the copy reaches just half of the neighbours, and each of those links goes to whichever copy has dialled last. A controller is fenced off only by a recovery, and that takes more neighbours than the copy ever has.

**Open,** as known issue 41. Only the neighbours see two runs take turns on one port. To tell the copies so needs a new frame, and a rule by which a minority of the neighbours may stop a controller for good. That has not been built.

**Test.** `tests/cluster/test_copied_nodes.py`, expected to fail.
