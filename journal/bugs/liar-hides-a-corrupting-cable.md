# A liar nearby hid a corrupting cable from `torus` and `check`

**How it showed.** On 3x3x3, one cable flipped bits while a neighbour of both its ends lied. `status` and the metrics named the cable. `torus` did not, and `check` on both ends spoke only of forged copies. That happened in three runs of three, and in neither of two without the liar.

**Found by** the suite `bulk` of the independent check.

**Cause.** A roll call's report is full, so [the damaged ports share a field](../one-alert-for-an-outage.md) with the trees that a node has outvoted for another source. Those take precedence for five minutes after the last forged copy. And `check` prints only its worst reason, whereas a corrupting cable is a mere note.

**Fix.** A node's id needs only 20 of the 24 bits that the report gives the other source's root. While the shared field is in use, the other four name one damaged port. `check` adds each link that corrupts or brings bad frames to whatever else it says. Bad frames used to hide forgeries there, which made `test_two_liars_are_named_and_frame_nobody` fail by chance.

A longer report would have needed a level, and memory on every controller. The top two bits of three other fields of ports looked free, but a torus of four axes uses them.

**Cost.** Beside forgeries, a node names only one damaged cable to `torus`. A second would be the third fault at that node. The `toruscast` of 0.4.0 takes such a report's root for no node, so during a roll it has one witness fewer against the liar.

**Test.** `test_a_liar_beside_both_its_ends_does_not_hide_it` in `tests/cluster/test_cables_and_owners.py`, and `NamesADamagedLinkOnAnyPortBesideAnotherSourcesForgeries` in `tests/rollcall/report_test.cc`. The independent check's `corrupting_cables_are_named` no longer excepts liars.
