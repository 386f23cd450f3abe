# A renumbering without draining lost acknowledged messages, and used their seqs again

**How it showed.** After a power cut under load and the loss of the controller's disk, the steps that were then documented lost 15 acknowledged messages, and used their seqs again.

**Found by** an independent tester.

**Cause.** An acknowledged message may be only staged, and a new epoch drops what is staged. A log did not record its epoch, so the daemon could not tell a renumbering from a folder that was
copied to seed a node. The controller took `resume_after` on trust.

**Fix.** At first we only removed those steps and added a warning. Now a segment's header has the epoch, and a daemon refuses a log of another epoch that is locked on a message or has delivered past `resume_after`.

That alone would not do: at most six nodes refuse, and the others go on without them and use the seqs again. So the controller also needs proof. At a clean stop with nothing proposed, it marks its log. It leads
in a new epoch only if that mark is at `resume_after` and it has not run since, or if a later message has been decided. No node brings such a message from the old epoch, so an earlier start of the new one has sent it.
A log that was merely not damaged is no proof, since a controller proposes before it writes. The checks only add refusals and waits, so no argument for safety changes.

The script that first showed this now ends with the daemons refusing to start, and no seq used again.

Our first way back used the old configs as they were. An independent tester showed that it could give one seq two contents, if a source had moved and half of the torus had missed the new epoch. The way back now takes `resume_after` too,
and a log of a later epoch is refused without it. Nodes that never ran in the later epoch cannot know of it, so if they include that source and all around it, only the setting protects them.

The same tester found that the way back to an epoch after the first left the undrained controller waiting for proof again. The steps now say to force it there. We did not lift the check whenever the epoch falls,
since a log does not show that the lower epoch is the one in which it last led.

We did not put the mark into the stream. That would survive the controller's disk, but needs an epoch in every entry, and so a new cluster. [Two cases](../docs/renumbering.md#if-the-cluster-was-not-drained)
are therefore guarded by the refusals alone.

**Cost.** The log's format is 12. It reads format 11, but the older release refuses it. A controller that was killed after the draining, or that loses its disk before the new epoch's first message,
needs `force-recovery`. A controller's neighbour that missed the draining with a message staged must be replaced.

**Test.** `test_without_draining_no_seq_is_used_again_and_the_old_epoch_still_has_everything` and `test_only_a_clean_stop_proves_a_draining_and_the_proof_outlasts_a_crash` in
`tests/cluster/test_renumbering.py`, and `tests/log/renumbering_test.cc`.

**Still open.** In three cases a controller leads although it should wait, and can use a seq again. In each, its log, its config and its neighbours look exactly as in a case in which it must lead, so we found no small fix.
Each has a test in `test_renumbering.py` that is expected to fail.

- It has lost its disk, `resume_after` is 0, and its first messages are only staged: `test_a_wiped_controller_whose_first_messages_are_only_staged_is_not_taken_for_a_new_one`.
- It is restored from a clean stop at exactly `resume_after`: `test_a_backup_of_a_clean_stop_does_not_prove_a_draining`.
- It goes back without `resume_after`, and it and all around it missed the new epoch: `test_a_source_that_missed_the_new_epoch_with_its_neighbours_does_not_go_back_without_resume_after`.
