# A liar nearby hides a corrupting cable from `torus` and `check` (open)

**How it showed.** On 3x3x3, one cable flipped bits while a neighbour of both its ends lied. `status` and the metrics named the cable. `torus` did not, and `check` on both ends spoke only of forged copies. That happened in three runs of three, and in neither of two without the liar.

**Found by** the suite `bulk` of the independent check.

**Cause.** A roll call's report is full, so [the damaged ports share a field](../one-alert-for-an-outage.md) with the trees that a node has outvoted for another source. Those take precedence for five minutes after the last forged copy. And `check` prints only its worst reason, whereas a corrupting cable is a mere note.

**Fix.** None. A longer report would need a new level.

**Cost.** No message is affected. The alert ToruscastCableCorrupts rests on the metrics, which do name the cable.

**Test.** `liars_hide_no_cable` in the suites `transport` and `bulk` is expected to fail. CI does not play those.
