# The documented way to renumber without draining lost acknowledged messages

**How it showed.** After a power cut under load and the loss of the controller's disk, the steps lost 15 acknowledged messages, and used their seqs again.

**Found by** an independent tester.

**Cause.** The steps took the stream's end from `log dump`, which showed only delivered messages. An acknowledged one may be only staged, and a new epoch drops what is staged.

**Fix.** Those steps are gone. The cluster is first started in its old epoch, with a replacement controller if need be, which recovers the staged messages. `log dump` now names
staged seqs. The daemon does not refuse an undrained renumbering: a log does not record its epoch, so it cannot tell that from a folder that was copied to seed a node.

**Cost.** One more start of the cluster, before such a renumbering.

**Test.** `test_after_a_power_cut_the_old_epoch_recovers_what_is_only_staged` in `tests/cluster/test_renumbering.py`.
