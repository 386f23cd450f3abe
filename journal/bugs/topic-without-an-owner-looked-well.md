# A state topic without an owner looked well

**How it showed.** Once a dead owner was retired, or a standby died during its take-over, `check --torus` stopped naming the topic and its alert resolved. Every publish was refused.

**Found by** a model that had not written the code, on real daemons.

**Cause.** The list of topics was made from the owners that were in the manifest, so a topic without one was left out.

**Fix.** Every topic with standbys is listed, and one without an owner counts as down.

**Cost.** `check --torus` is CRITICAL while a take-over is under way, when the topic can indeed not be changed.

**Test.** `test_so_it_is_once_the_owner_has_been_retired` in `tests/cluster/test_cables_and_owners.py`.
