# New hosts ran the old orders of a retired controller

**How it showed.** A controller was removed, and the torus was then doubled. The new half started some seconds before the old one. Each new `apply` ran every order of that controller that the logs still kept. A reimaged host among the new ones ran them a second time.

**Found by** a model that had not written the code, which followed the guide to renumbering on release 0.4.0.

**Cause.** A new cursor begins at the present, which it takes from the node once the stream is ready. After a renumbering only a controller's receipt keeps a node from calling an empty stream ready, and a removed controller has none. So the present was seq 0.

**Fix.** A source that a renumbering has found removed can never publish again, so all its messages are past, whatever the log has so far. A cursor that begins at the present runs none of them, and says so. A cursor in doubt took its present from the same place, and now doubts all of them.
A controller that was removed in the present epoch needs no rule. The sentinels state where its stream ends, and it may return.

**Cost.** None.

**Test.** Two cases of `CursorFiles` in `tests/appliers/cursor_files_test.cc` give the plan such a description. The simulator cannot renumber, but `sim --apply` now begins a cursor while a controller is removed, and brings that controller back.
